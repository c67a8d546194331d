//! The HTTP routes. A failure is status 400 with `{"kind", "message", "is_transient"}`.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    body::Body,
    extract::State,
    http::StatusCode,
    middleware,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{
    access::{AccessPolicy, SESSION_PATH, enforce_policy},
    assets::serve_asset,
    calls::run_call,
    device::Device,
    transfers::{UploadBody, download_content, upload_content},
    unlocked::describe_failure,
};

/// Bounds every request body except an upload's.
const MAX_CALL_BYTES: usize = 4 << 20;
const MIN_STATUS_INTERVAL: Duration = Duration::from_millis(100);

type ApiResult = Result<Json<Value>, ApiError>;

struct ApiError(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for ApiError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (StatusCode::BAD_REQUEST, Json(describe_failure(&self.0))).into_response()
    }
}

pub fn build_router(device: Arc<Device>, policy: Arc<AccessPolicy>) -> Router {
    Router::new()
        .route(SESSION_PATH, post(get_token).with_state(policy.clone()))
        .route("/api/status", post(stream_status))
        .route("/api/device", post(handle_device_call))
        .route("/api/vault", post(handle_vault_call))
        .route("/api/guest", post(handle_guest_call))
        .route("/api/upload", post(handle_upload))
        .route("/api/download", post(handle_download))
        .fallback(get(serve_asset))
        .layer(middleware::from_fn_with_state(policy, enforce_policy))
        .with_state(device)
}

async fn read_json<T: DeserializeOwned>(body: Body) -> Result<T> {
    let bytes = axum::body::to_bytes(body, MAX_CALL_BYTES).await;
    serde_json::from_slice(&bytes.context("cannot read the request")?).context("invalid request")
}

async fn get_token(State(policy): State<Arc<AccessPolicy>>) -> Json<Value> {
    Json(json!({ "token": policy.token() }))
}

/// Sends the whole status as one line of JSON, at once and after each change.
async fn stream_status(State(device): State<Arc<Device>>) -> Response {
    let mut receiver = device.status.subscribe();
    receiver.mark_changed();
    let state = (receiver, device.pages.register_stream(), Duration::ZERO);
    let lines = futures_util::stream::unfold(state, |(mut receiver, page, delay)| async move {
        tokio::time::sleep(delay).await;
        receiver.changed().await.ok()?;
        let line = format!("{}\n", *receiver.borrow_and_update());
        Some((Ok::<_, Infallible>(line), (receiver, page, MIN_STATUS_INTERVAL)))
    });
    let headers = [("content-type", "application/x-ndjson"), ("tiwa-server-id", &device.server_id)];
    (headers, Body::from_stream(lines)).into_response()
}

/// Calls run as their own tasks, so that a reload cannot interrupt a wipe or a check-in.
async fn handle_device_call(State(device): State<Arc<Device>>, body: Body) -> ApiResult {
    let (call, page) = (read_json(body).await?, device.pages.register_call());
    let task = async move {
        // An unlock that outlasts its page must also start the timeout that locks the vault.
        let _page = page;
        device.run_call(call).await
    };
    tokio::spawn(task).await??;
    Ok(Json(Value::Null))
}

async fn handle_vault_call(State(device): State<Arc<Device>>, body: Body) -> ApiResult {
    let (call, unlocked) = (read_json(body).await?, device.get_unlocked().await?);
    let page = device.pages.register_call();
    let task = async move {
        // Closing the tab must not lock the vault before a check-in or a cancellation has ended.
        let _page = page;
        unlocked.run_until_locked(run_call(&unlocked, call)).await
    };
    Ok(Json(tokio::spawn(task).await??))
}

async fn handle_guest_call(State(device): State<Arc<Device>>, body: Body) -> ApiResult {
    let (request, _page) = (read_json(body).await?, device.pages.register_call());
    Ok(Json(Box::pin(device.check_in_as_guest(request)).await?))
}

async fn handle_upload(State(device): State<Arc<Device>>, body: Body) -> ApiResult {
    let (mut body, unlocked) = (UploadBody::new(body), device.get_unlocked().await?);
    let result = unlocked.run_until_locked(upload_content(&unlocked, &mut body)).await;
    drop(unlocked);
    body.discard_remainder().await;
    Ok(Json(result?))
}

async fn handle_download(State(device): State<Arc<Device>>, body: Body) -> ApiResult {
    let (request, unlocked) = (read_json(body).await?, device.get_unlocked().await?);
    Ok(Json(unlocked.run_until_locked(download_content(&unlocked, request)).await?))
}
