//! The settings with which a node reaches its object store: the `AWS_` variables, then the profile
//! in `~/.aws` or the program that it names, then the role of the container or the machine.
//!
//! Each node finds its own. They are never sent to another node, nor stored in the catalog.

mod process;

use std::env::{home_dir, var, var_os};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential};
use parking_lot::Mutex;

const SECRETS: [Key; 3] = [Key::AccessKeyId, Key::SecretAccessKey, Key::Token];
const BETWEEN_READINGS: Duration = Duration::from_millis(100);

/// Follows the files, in which other programs renew keys that expire.
#[derive(Debug)]
struct RenewedKeys(Mutex<(Instant, Arc<AwsCredential>)>);

#[async_trait]
impl CredentialProvider for RenewedKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (read_at, keys) = &mut *self.0.lock();
        if read_at.elapsed() > BETWEEN_READINGS {
            // A file that is being written may have none.
            *keys = keys_in(&settings()).unwrap_or_else(|| keys.clone());
            *read_at = Instant::now();
        }
        Ok(keys.clone())
    }
}

pub fn standard() -> AmazonS3Builder {
    let builder = settings();
    match keys_in(&builder).filter(|_| keys_in(&AmazonS3Builder::from_env()).is_none()) {
        Some(keys) => {
            builder.with_credentials(Arc::new(RenewedKeys((Instant::now(), keys).into())))
        }
        None => match in_profile("credential_process").filter(|_| keys_in(&builder).is_none()) {
            Some(command) => builder.with_credentials(Arc::new(process::Keys::new(command))),
            None => builder,
        },
    }
}

fn in_profile(name: &str) -> Option<String> {
    profile().into_iter().find(|(key, _)| key == name).map(|(_, value)| value)
}

fn keys_in(builder: &AmazonS3Builder) -> Option<Arc<AwsCredential>> {
    let [key_id, secret_key, token] = SECRETS.map(|key| builder.get_config_value(&key));
    Some(Arc::new(AwsCredential { key_id: key_id?, secret_key: secret_key?, token }))
}

fn settings() -> AmazonS3Builder {
    let mut builder = AmazonS3Builder::from_env();
    let has_secrets = builder.get_config_value(&Key::AccessKeyId).is_some();
    for (key, value) in profile() {
        if let Ok(key) = key.parse()
            && builder.get_config_value(&key).is_none()
            && !(has_secrets && SECRETS.contains(&key))
        {
            builder = builder.with_config(key, value);
        }
    }
    builder
}

/// The keys and values of the chosen profile, in both files.
fn profile() -> Vec<(String, String)> {
    let profile = var("AWS_PROFILE").unwrap_or_else(|_| "default".into());
    let files = [("AWS_SHARED_CREDENTIALS_FILE", "credentials"), ("AWS_CONFIG_FILE", "config")];
    let settings = files.into_iter().flat_map(|(variable, name)| {
        let usual = || Some(home_dir()?.join(".aws").join(name));
        let path = var_os(variable).map(PathBuf::from).or_else(usual);
        super::own_files::reserve(path.clone());
        let text = path.and_then(|path| std::fs::read_to_string(path).ok()).unwrap_or_default();
        settings_of(&profile, &text)
    });
    settings.collect()
}

fn settings_of(profile: &str, text: &str) -> Vec<(String, String)> {
    let (mut inside, mut settings) = (false, Vec::new());
    for line in text.lines().map(str::trim) {
        if let Some(section) = line.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            inside = section.strip_prefix("profile ").unwrap_or(section).trim() == profile;
        } else if let (true, Some((key, value))) = (inside, line.split_once('=')) {
            settings.push((key.trim().into(), value.trim().into()));
        }
    }
    settings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_chosen_profile_is_read() {
        let text = "[default]\nregion = a\n[profile lake]\n# a note\nregion = b\noutput = json\n\
                    aws_session_token = c==\n[other]\nregion = d";
        let own = [("region", "b"), ("output", "json"), ("aws_session_token", "c==")];
        assert_eq!(settings_of("lake", text), own.map(|(key, value)| (key.into(), value.into())));
    }
}
