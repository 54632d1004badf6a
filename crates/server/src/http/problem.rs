//! An error, as the console is told of it.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use pivotwell_protocol::{Error, SqlState};
use serde::Serialize;

pub type Reply<T> = Result<T, Problem>;

#[derive(Serialize)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    sqlstate: String,
    message: String,
    detail: Option<String>,
    hint: Option<String>,
    position: Option<u32>,
}

impl From<Error> for Problem {
    fn from(Error { state, message, detail, hint, position }: Error) -> Self {
        let status = match state {
            SqlState::INSUFFICIENT_PRIVILEGE => StatusCode::FORBIDDEN,
            SqlState::UNDEFINED_OBJECT => StatusCode::NOT_FOUND,
            SqlState::INTERNAL_ERROR => StatusCode::INTERNAL_SERVER_ERROR,
            _ if state.as_str().starts_with("28") => StatusCode::UNAUTHORIZED,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self { status, sqlstate: state.as_str().into(), message, detail, hint, position }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status, Json(self)).into_response()
    }
}
