//! The page's files, embedded in the executable.

use axum::{
    http::{StatusCode, Uri, header},
    response::{IntoResponse, Response},
};

macro_rules! embed_files {
    ($($file_name:literal,)*) => {
        &[$(($file_name, include_str!(concat!("page/", $file_name)))),*]
    };
}

/// The name and the content of each file.
const ASSETS: &[(&str, &str)] = embed_files![
    "api.js",
    "check-in-key.js",
    "check-in.js",
    "clock.js",
    "consent.js",
    "contacts.js",
    "content.js",
    "controls.css",
    "controls.js",
    "deadline-summary.js",
    "dom.js",
    "entries.js",
    "format.js",
    "icon.svg",
    "idle.js",
    "inbox.js",
    "index.html",
    "instructions.js",
    "layout.css",
    "locked-releases.js",
    "main.js",
    "notifications.js",
    "phrase.js",
    "recipients.js",
    "records.js",
    "refresh.js",
    "release-dialogs.js",
    "releases.js",
    "security.js",
    "selection.js",
    "settings.js",
    "setup.js",
    "shell.js",
    "store.js",
    "transfer-queue.js",
    "transfers.js",
    "uploads.js",
];

pub async fn serve_asset(uri: Uri) -> Response {
    let file_name = match uri.path().trim_start_matches('/') {
        "" => "index.html",
        file_name => file_name,
    };
    let Some(&(_, content)) = ASSETS.iter().find(|(name, _)| *name == file_name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let content_type = match file_name.rsplit('.').next() {
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    };
    ([(header::CONTENT_TYPE, content_type)], content).into_response()
}
