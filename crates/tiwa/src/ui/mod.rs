//! `tiwa ui`: serves the embedded page and its API on loopback.

mod access;
mod assets;
mod calls;
mod check_in;
mod consent;
mod desktop;
mod device;
mod idle;
mod inbox;
mod listener;
mod phrase_change;
mod presence;
mod release_plans;
mod releases;
mod routes;
mod transfers;
mod unlocked;

use std::{net::Ipv4Addr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use serde_json::json;

use self::listener::SameUserListener;
pub use self::{
    access::AccessPolicy,
    device::Device,
    listener::find_socket_user_id,
    routes::build_router,
    transfers::{UploadBody, UploadHeader},
};
use crate::commands::{
    cluster::listen_for_termination,
    deadline::parse_duration,
    output::{Report, print_progress},
    session::{Session, get_state_directory},
};

#[derive(clap::Args)]
pub struct UiArguments {
    /// Only print the page's address, and keep running after the page is closed
    #[arg(long)]
    no_browser: bool,
    /// The port on 127.0.0.1 [default: a random one]
    #[arg(long)]
    port: Option<u16>,
    /// The directory for downloads [default: Tiwa, in your download directory]
    #[arg(long = "output", short, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Lock the owner's keys after this long without input, and go on watching the inbox and the deadlines
    #[arg(long, value_name = "DURATION", default_value = "15min", value_parser = parse_duration)]
    idle_timeout: Duration,
}

pub async fn serve_page(arguments: UiArguments, session: &Session) -> Result<Report> {
    let output_directory = match arguments.output_directory {
        Some(directory) => std::path::absolute(directory)?,
        None => desktop::find_download_directory()?.join("Tiwa"),
    };
    let device = Arc::new(Device::new(get_state_directory()?, output_directory, session.proxy));
    let port = arguments.port.unwrap_or(0);
    let listener = SameUserListener::bind((Ipv4Addr::LOCALHOST, port).into())
        .await
        .with_context(|| format!("cannot listen on port {port} of 127.0.0.1"))?;
    let policy = Arc::new(AccessPolicy::new(listener.address()));
    let termination = listen_for_termination()?;

    let url = policy.get_url();
    print_progress("Open this address in a browser, and do not share it. Press Ctrl-C to stop.");
    Report { text: format!("{url}\n"), json: json!({ "url": url }) }.print(session)?;
    if !arguments.no_browser
        && let Err(error) = desktop::open_with_default_application(policy.create_launch_url())
    {
        print_progress(&format!("warning: {error:#}"));
    }

    let router = build_router(device.clone(), policy);
    tokio::select! {
        result = axum::serve(listener, router).into_future() => result?,
        () = termination => {}
        () = device.lock_after_external_wipe() => {}
        () = device.lock_when_idle(arguments.idle_timeout) => {}
        () = device.quit_request.notified() => {}
        () = lock_after_last_page(&device, arguments.no_browser) => {}
    }
    device.shut_down().await;
    Ok(Report::default())
}

/// Locks the vault when the last page has closed, and returns then unless `is_persistent`.
async fn lock_after_last_page(device: &Device, is_persistent: bool) {
    loop {
        device.pages.wait_until_absent().await;
        device.lock_vault().await;
        if !is_persistent {
            return;
        }
    }
}
