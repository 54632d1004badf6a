//! Keys from the program that a profile names in `credential_process`. It is run again before they expire.
//!
//! `aws configure export-credentials --format process` is such a program for single sign-on and assumed roles.

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use chrono::{DateTime, TimeDelta, Utc};
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use serde::Deserialize;
use tokio::process::Command;
use tokio::sync::Mutex;

const TIMEOUT: Duration = Duration::from_secs(30);
/// Keys are renewed so long before they expire, or after half of their life if that is later.
const MARGIN: TimeDelta = TimeDelta::minutes(5);

pub struct Keys {
    command: String,
    latest: Mutex<Option<Issued>>,
}

struct Issued {
    keys: Arc<AwsCredential>,
    renew_at: DateTime<Utc>,
    expires_at: DateTime<Utc>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Output {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
    expiration: Option<DateTime<Utc>>,
}

impl Keys {
    pub fn new(command: String) -> Self {
        Self { command, latest: Mutex::default() }
    }

    /// No error quotes what the program has printed.
    async fn run(&self) -> Result<Output, String> {
        let mut shell = Command::new("sh");
        shell.args(["-c", &self.command]).stdin(Stdio::null()).kill_on_drop(true);
        let ended = tokio::time::timeout(TIMEOUT, shell.output()).await;
        let output =
            ended.map_err(|_| "does not end")?.map_err(|it| format!("did not run: {it}"))?;
        if !output.status.success() {
            return Err(format!("ended with {}", output.status));
        }
        serde_json::from_slice(&output.stdout).map_err(|_| "printed no keys as JSON".into())
    }
}

#[async_trait]
impl CredentialProvider for Keys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut latest = self.latest.lock().await;
        if let Some(issued) = latest.as_ref().filter(|it| Utc::now() < it.renew_at) {
            return Ok(issued.keys.clone());
        }
        let (output, now) = (self.run().await, Utc::now());
        let (keys, expires_at) = match (output, latest.take().filter(|it| now < it.expires_at)) {
            (Ok(Output { access_key_id, secret_access_key, session_token, expiration }), _) => {
                let (key_id, secret_key) = (access_key_id, secret_access_key);
                let keys = AwsCredential { key_id, secret_key, token: session_token };
                (Arc::new(keys), expiration.unwrap_or(DateTime::<Utc>::MAX_UTC))
            }
            (Err(_), Some(still_good)) => (still_good.keys, still_good.expires_at),
            (Err(what), None) => {
                let source = format!("the profile's credential_process {what}").into();
                return Err(object_store::Error::Generic { store: "S3", source });
            }
        };
        let renew_at = expires_at - MARGIN.min((expires_at - now) / 2);
        Ok(latest.insert(Issued { keys, renew_at, expires_at }).keys.clone())
    }
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("credential_process")
    }
}
