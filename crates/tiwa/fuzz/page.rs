//! The web page's requests. The device stays locked, so no request opens a socket or runs a program.

use std::{convert::Infallible, rc::Rc, sync::Arc};

use axum::{
    Router,
    body::{Body, to_bytes},
    http::{Request, StatusCode},
};
use futures_util::{FutureExt, stream};
use serde_json::json;
use tiwa::ui::{AccessPolicy, Device, UploadBody, build_router, find_socket_user_id};
use tiwa_client::vault::format_recovery_phrase;
use tower_service::Service;

use crate::{case::Case, fixture::*};

/// Stands for the random token in an input.
const TOKEN_PLACEHOLDER: &str = "$T";
const UPLOAD_BODY: &str = concat!(
    r#"{"transfer_id":"1","name":"a","overwrite":true,"size_bytes":2,"#,
    r#""entries":[{"path":"b","size_bytes":2}]}"#,
    "\nc\n"
);

pub fn build_cases() -> Vec<Case> {
    // No vault can be created below a regular file.
    let file = tempfile::NamedTempFile::new().unwrap();
    let device = Device::new(file.path().join("state"), file.path().join("output"), None);
    let policy = Arc::new(AccessPolicy::new(create_address()));
    let (router, runtime) = (build_router(device.into(), policy.clone()), create_runtime());
    let run_request = Rc::new(move |text: &str| {
        assert!(file.path().is_file());
        runtime.block_on(send_request(router.clone(), policy.token(), text))
    });
    let setup = json!({
        "method": "set_up",
        "network_toml": FIXTURE.network_file.to_toml(),
        "passphrase": "",
        "recovery_phrase": *format_recovery_phrase(&create_secret()),
    });
    let requests = [
        ("GET /index.html", ""),
        ("POST /api/session", ""),
        ("POST /api/status", ""),
        ("POST /api/device", &setup.to_string()),
        ("POST /api/device", r#"{"method":"unlock","passphrase":"a","proxy":"none"}"#),
        ("POST /api/vault", r#"{"method":"set_release","plan_id":1}"#),
        ("POST /api/vault", r#"{"method":"list_records","listing":"cached"}"#),
        ("POST /api/vault", r#"{"method":"save_contact","name":"a","fingerprint":"00"}"#),
        (
            "POST /api/vault",
            r#"{"method":"plan_release","name":"a","recipients":["b"],
                "deadline":{"after":"1d"},"anonymous":true}"#,
        ),
        ("POST /api/download", r#"{"transfer_id":"1","source":{"release":"a"}}"#),
    ];
    let host = create_address();
    let mut cases = Vec::from(requests.map(|(request_line, body)| {
        let text = format!(
            "{request_line}\nauthorization Bearer {TOKEN_PLACEHOLDER}\nhost {host}\n\
             origin http://{host}\n\n{body}"
        );
        let run_request = run_request.clone();
        Case::from_text("request", &text, move |text| run_request(text))
    }));
    cases.push(Case::new("upload", UPLOAD_BODY, |bytes| {
        let content = read_upload_header(bytes, usize::MAX);
        assert_eq!(content.is_some(), read_upload_header(bytes, 3).is_some());
        let expected = bytes.splitn(2, |&byte| byte == b'\n').nth(1);
        content.inspect(|content| assert_eq!(Some(&content[..]), expected))
    }));
    let row = "0: 0100007F:0001 0000000000000000FFFF00000100007F:0001 01 0:0 00:0 0 1000 0 1";
    cases.push(Case::from_text("socket-table", row, move |table| {
        find_socket_user_id(table, host, host)
    }));
    cases
}

/// Returns the content in the chunk that ends the header.
fn read_upload_header(bytes: &[u8], chunk_bytes: usize) -> Option<Vec<u8>> {
    let chunks = bytes.chunks(chunk_bytes).map(|chunk| Ok::<_, Infallible>(chunk.to_vec()));
    let mut body = UploadBody::new(Body::from_stream(stream::iter(Vec::from_iter(chunks))));
    Some(body.read_header().now_or_never().unwrap().ok()?.1)
}

/// `text` has the lines `METHOD PATH` and `HEADER VALUE`, an empty line and the body. Returns `None`
/// unless the request is authorized and its body decodes.
async fn send_request(mut router: Router, token: &str, text: &str) -> Option<()> {
    let (head, body) = text.split_once("\n\n")?;
    let head = head.replace(TOKEN_PLACEHOLDER, token);
    let lines: Vec<_> = head.lines().filter_map(|line| line.split_once(' ')).collect();
    let (&(method, uri), headers) = lines.split_first()?;
    let builder = Request::builder().method(method).uri(uri);
    let builder =
        headers.iter().fold(builder, |builder, &(name, value)| builder.header(name, value));
    let request = builder.body(Body::from(body.to_owned())).ok()?;
    let has_header = |name, expected: String| {
        request.headers().get(name).is_some_and(|value| *value == expected)
    };
    let is_authorized = has_header("host", create_address().to_string())
        && (method != "POST" || has_header("authorization", format!("Bearer {token}")));

    let Ok(response) = router.call(request).await;
    let status = response.status();
    assert!(response.headers().contains_key("content-security-policy"));
    assert!(is_authorized || ![StatusCode::OK, StatusCode::BAD_REQUEST].contains(&status));
    if status != StatusCode::BAD_REQUEST {
        return status.is_success().then_some(());
    }
    let failure = to_bytes(response.into_body(), usize::MAX).await.unwrap();
    (!String::from_utf8_lossy(&failure).contains("invalid request")).then_some(())
}
