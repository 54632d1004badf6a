//! Delta's deletion vectors. One is in the log itself, or in a file with those of other data files.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use pivotwell_protocol::{Bytes, Error, Result, SqlState};
use uuid::Uuid;

use super::actions::Vector;
use super::{DataFile, FILES_AT_ONCE, location, nonsense};
use crate::tables::access::Places;
use crate::tables::deletion_vector::{self, Outcome};
use crate::tables::reserve::Reserve;

const LARGEST_FILE: Bytes = Bytes::mib(1024);
/// The digits of Z85, in which five stand for four bytes.
const DIGITS: &[u8; 85] =
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
const UUID_DIGITS: usize = 20;

/// Gives each of the `files` that has a vector its [`DataFile::deleted`].
pub async fn read(
    files: Vec<Arc<DataFile>>,
    root: &str,
    places: &Places,
    reserve: &Reserve,
) -> Result<()> {
    let unread = files.into_iter().filter(|it| it.deleted.get().is_none());
    let placed = unread.filter_map(|file| {
        let holder = holder(file.add.deletion_vector.as_ref()?, root);
        Some(holder.map(|holder| (holder, file)))
    });
    let by_holder = placed.process_results(|it| it.into_group_map())?;
    let reads = by_holder.into_iter().map(|(holder, files)| {
        async move {
            let bytes = match &holder {
                Some(holder) => places.read_whole(holder, LARGEST_FILE).await?,
                None => Default::default(),
            };
            let (name, size) = (holder.as_deref().unwrap_or(root), bytes.len());
            let decoding = move || files.iter().try_for_each(|it| decode(it, &bytes));
            reserve.decode(name, size, decoding).await?.map_err(|cause| {
                let message = format!("{name} has a deletion vector that is not valid");
                Error::new(SqlState::DATA_CORRUPTED, message).with_detail(cause.to_string())
            })
        }
        .boxed()
    });
    futures::stream::iter(reads.collect_vec()).buffer_unordered(FILES_AT_ONCE).try_collect().await
}

/// The file that it is in, unless that is the log.
fn holder(vector: &Vector, root: &str) -> Result<Option<String>> {
    let text = &vector.path_or_inline_dv;
    let by_uuid = || {
        let (folder, id) = text.split_at_checked(text.len().checked_sub(UUID_DIGITS)?)?;
        let name = format!("deletion_vector_{}.bin", Uuid::from_slice(&from_z85(id)?).ok()?);
        Some([root, folder, &name].into_iter().filter(|it| !it.is_empty()).join("/"))
    };
    match &*vector.storage_type {
        "i" => Ok(None),
        "p" => Ok(Some(location(root, text))),
        "u" => {
            by_uuid().map(Some).ok_or_else(|| nonsense(root, format!("{text} names no vector.")))
        }
        other => Err(Error::unsupported(format!("a deletion vector of the kind {other}"))),
    }
}

fn decode(file: &DataFile, holder: &[u8]) -> Outcome<()> {
    let Some(vector) = &file.add.deletion_vector else { return Ok(()) };
    let positions = match &*vector.storage_type {
        "i" => {
            deletion_vector::decode(&from_z85(&vector.path_or_inline_dv).ok_or("It is no Z85.")?)
        }
        // The first byte of a file is its version.
        _ => deletion_vector::decode_at(holder, vector.offset.unwrap_or(1)),
    }?;
    if positions.len() != vector.cardinality {
        return Err(format!("That of {} has other rows than the log says.", file.location).into());
    }
    let _ = file.deleted.set(deletion_vector::for_file(&positions)?);
    Ok(())
}

fn from_z85(text: &str) -> Option<Vec<u8>> {
    let (groups, []) = text.as_bytes().as_chunks::<5>() else { return None };
    let add = |sum: u32, digit: &u8| {
        sum.checked_mul(85)?.checked_add(DIGITS.iter().position(|it| it == digit)? as u32)
    };
    let words = groups.iter().map(|it| it.iter().try_fold(0, add).map(u32::to_be_bytes));
    Some(words.collect::<Option<Vec<_>>>()?.concat())
}
