//! Finds a table's files in a bucket, in few round trips.
//!
//! A store lists a thousand keys at a time, in order, and each page says where the next begins. So
//! when a page is full, the keys after it are cut into ranges at guessed points, and the ranges are
//! listed together. A bad guess costs a request, and never a key.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap, HashSet};

use chrono::{TimeDelta, Utc};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::list::{PaginatedListOptions, PaginatedListResult};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use pivotwell_formats::storage::{Object, stored_key};
use pivotwell_protocol::{Bytes, File, Result, SqlState};
use tokio::sync::Semaphore;

use super::access::Places;
use super::databricks;
use super::export::{Marks, Role, is_unfinished, keeps_changing};
use super::hive::{self, Constants};
use super::listing_room::FileTally;
use super::managed;
use super::search::{NameShapes, Search};

const PAGES_AT_ONCE: usize = 64;
/// More folders than this are listed one by one only if most of their neighbours are not wanted.
const FEW_FOLDERS: usize = 64;
/// Keys are cut at so many of the places in which a whole page agrees.
const PLACES_TO_CUT: usize = 2;
/// Of a folder that is overwritten meanwhile.
const MOST_LISTINGS: usize = 20;
/// A store refuses the requests of a node whose clock is further off than this.
const CLOCK_SKEW: TimeDelta = TimeDelta::minutes(15);

pub async fn find_files(
    place: &Object,
    search: &Search,
    places: &Places,
    tally: &FileTally,
) -> Result<Vec<File>> {
    let may_be_a_file = !place.is_folder && !place.key.is_root();
    let looks_like_a_file = may_be_a_file && search.has_extension(place.key.as_ref());
    let named = if looks_like_a_file { single(place).await? } else { None };
    // An empty object may only mark a folder of its name.
    if named.as_ref().is_some_and(|file| file.size.0 > 0) {
        return Ok(Vec::from_iter(named));
    }
    let lister = Lister {
        place,
        search,
        tally,
        pages: Semaphore::new(PAGES_AT_ONCE),
        seams: Mutex::default(),
        seen: Mutex::default(),
    };
    let listing = lister.of_one_generation();
    let (files, above) =
        futures::join!(listing, managed::check_above_in_bucket(place, search, places));
    let mut files = files?;
    // A page that came in place of another has repeated its keys.
    files.sort_unstable_by(|a, b| a.location.cmp(&b.location));
    files.dedup_by(|a, b| a.location == b.location);
    if files.is_empty() && named.is_some() {
        let below = lister.page(&place.prefix(), PaginatedListOptions::default()).await?;
        if below.result.objects.iter().all(|it| it.location == place.key) {
            return Ok(Vec::from_iter(named));
        }
    }
    if files.is_empty() && may_be_a_file && !looks_like_a_file && !search.prunes() {
        return Ok(single(place).await?.filter(|it| it.size.0 > 0).into_iter().collect());
    }
    above.map(|()| files)
}

/// The object with exactly this key, if there is one.
pub async fn single(place: &Object) -> Result<Option<File>> {
    match place.client.head(&place.key).await.map_err(|cause| place.error("read", &cause)) {
        Ok(object) => Ok(Some(pin(place, object, Constants::default()))),
        Err(error) if error.state == SqlState::UNDEFINED_FILE => Ok(None),
        Err(error) => Err(error),
    }
}

struct Lister<'a> {
    place: &'a Object,
    search: &'a Search,
    tally: &'a FileTally,
    pages: Semaphore,
    /// The keys at which one page ended, or another began.
    seams: Mutex<Vec<String>>,
    seen: Mutex<Seen>,
}

/// What the pages of one listing have shown of exports.
#[derive(Default)]
struct Seen {
    /// By folder.
    exports: BTreeMap<String, Stage>,
    has_parts: bool,
    /// Some are of a generation, and were written a moment ago.
    has_new_generation: bool,
}

/// How far the export in a folder has come.
#[derive(Clone, Default, PartialEq)]
struct Stage {
    marks: Marks,
    /// The tag of its `_SUCCESS`.
    success: Option<Option<String>>,
}

impl Seen {
    fn note(&mut self, objects: &[ObjectMeta], prefix: &str) {
        let since = Utc::now() - CLOCK_SKEW;
        for object in objects {
            let Some((folder, role)) = role_of(&object.location, prefix) else { continue };
            let name = object.location.filename().unwrap_or_default();
            if role == Role::Part {
                self.has_parts = true;
                self.has_new_generation |= object.last_modified > since && Marks::may_concern(name);
                continue;
            }
            let stage = self.exports.entry(folder.into()).or_default();
            match role {
                Role::Success => stage.success = Some(object.e_tag.clone()),
                Role::Generation => stage.marks.note(name),
                Role::Part | Role::Staging => {}
            }
        }
    }
}

impl Lister<'_> {
    /// An export that is on several pages is asked for its [marks](Marks) again. They must not have changed, and
    /// for a new one they must also have been asked for before the first page.
    async fn of_one_generation(&self) -> Result<Vec<File>> {
        let (prefix, mut before) = (self.place.prefix(), BTreeMap::new());
        for _ in 0..MOST_LISTINGS {
            let mut files = self.files_under(prefix.clone(), Constants::default()).await?;
            let (seen, seams) = (std::mem::take(&mut *self.seen.lock()), self.seams.lock().clone());
            let is_torn = |it: &&String| {
                seen.has_parts && seams.iter().any(|seam| seam.starts_with(&*stored_key(it)))
            };
            let torn = seen.exports.keys().filter(is_torn).map(|it| self.stage_of(it));
            let after = BTreeMap::from_iter(try_join_all(torn.collect::<Vec<_>>()).await?);
            let is_steady = |(folder, stage): (&String, &Stage)| {
                seen.exports.get(folder) == Some(stage)
                    && (!seen.has_new_generation || before.get(folder) == Some(stage))
            };
            if after.iter().all(is_steady) {
                for (folder, stage) in seen.exports.iter().filter(|it| !it.1.marks.are_none()) {
                    let folder = self.location_of(folder).trim_end_matches('/').to_owned() + "/";
                    files.retain(|it| {
                        !it.location.starts_with(&folder) || !stage.marks.hide(&it.location)
                    });
                }
                return Ok(files);
            }
            before = after;
        }
        Err(keeps_changing(&self.place.location()))
    }

    async fn stage_of(&self, folder: &str) -> Result<(String, Stage)> {
        let from = PaginatedListOptions { delimiter: Some("/".into()), ..Default::default() };
        let _turn = self.pages.acquire().await;
        let mut seen = Seen::default();
        seen.note(&self.place.page(&format!("{folder}_"), from).await?.result.objects, folder);
        Ok((folder.into(), seen.exports.remove(folder).unwrap_or_default()))
    }

    fn files_under(&self, prefix: String, known: Constants) -> BoxFuture<'_, Result<Vec<File>>> {
        async move {
            let first = self.page(&prefix, PaginatedListOptions::default()).await?;
            let last = first.result.objects.last().filter(|_| first.page_token.is_some());
            let folder = last.and_then(|it| it.location.as_ref().strip_prefix(&prefix));
            let folder = folder.and_then(|rest| rest.split_once('/')).map(|(folder, _)| folder);
            if folder.and_then(hive::parse).is_some()
                && self.search.may_prune_below(&known)
                && let Some(files) = self.folder_by_folder(&prefix, &known).await?
            {
                return Ok(files);
            }
            let objects = self.from(&prefix, first, None).await?;
            self.wanted(self.settled(objects, &[], &prefix).await?, &prefix, &known).await
        }
        .boxed()
    }

    /// Lists only the wanted folders, unless that would take more requests than it saves.
    async fn folder_by_folder(&self, prefix: &str, known: &Constants) -> Result<Option<Vec<File>>> {
        let (mut folders, mut objects, mut page_token) = (Vec::new(), Vec::new(), None);
        loop {
            let delimiter = Some("/".into());
            let options = PaginatedListOptions { delimiter, page_token, ..Default::default() };
            let page = self.page(prefix, options).await?;
            folders.extend(page.result.common_prefixes);
            objects.extend(page.result.objects);
            page_token = page.page_token;
            if page_token.is_none() {
                break;
            }
        }
        let (parent, mut wanted) = (|| self.location_of(prefix), Vec::new());
        for folder in &folders {
            let inside =
                self.search.enter(known, &parent, folder.filename().unwrap_or_default())?;
            wanted.extend(inside.map(|known| (format!("{folder}/"), known)));
        }
        if wanted.len() > FEW_FOLDERS.max(folders.len() / 8) {
            return Ok(None);
        }
        let listings = wanted.into_iter().map(|(prefix, known)| self.files_under(prefix, known));
        let listings = futures::stream::iter(listings.collect::<Vec<_>>());
        let mut files: Vec<_> = listings.buffer_unordered(PAGES_AT_ONCE).try_concat().await?;
        let objects = self.settled(objects, &folders, prefix).await?;
        files.extend(self.wanted(objects, prefix, known).await?);
        Ok(Some(files))
    }

    /// The objects of `page` and of all pages after it, with keys up to `end`.
    fn from<'a>(
        &'a self,
        prefix: &'a str,
        page: PaginatedListResult,
        end: Option<&'a str>,
    ) -> BoxFuture<'a, Result<Vec<ObjectMeta>>> {
        async move {
            let PaginatedListResult { result, page_token } = page;
            let (mut objects, seen) = (result.objects.clone(), result.objects.len());
            objects.retain(|object| end.is_none_or(|end| *key_of(object) <= *end));
            if page_token.is_none() || objects.len() < seen {
                return Ok(objects);
            }
            let ends = objects.first().zip(objects.last()).filter(|_| are_in_order(&objects));
            let cuts = ends.map(|(a, z)| cuts(&key_of(a), &key_of(z), &stored_key(prefix)));
            let mut cuts = cuts.unwrap_or_default();
            cuts.retain(|cut| end.is_none_or(|end| cut.as_str() < end));
            let next = PaginatedListOptions { page_token, ..Default::default() };
            let after = |cut: &String| PaginatedListOptions {
                offset: Some(cut.clone()),
                ..Default::default()
            };
            let starts = [next].into_iter().chain(cuts.iter().map(after));
            let ends = cuts.iter().map(|cut| Some(cut.as_str())).chain([end]);
            let ranges = starts.zip(ends).map(async |(start, end)| {
                self.from(prefix, self.page(prefix, start).await?, end).await
            });
            objects.extend(try_join_all(ranges.collect::<Vec<_>>()).await?.into_iter().flatten());
            Ok(objects)
        }
        .boxed()
    }

    async fn page(&self, prefix: &str, from: PaginatedListOptions) -> Result<PaginatedListResult> {
        let _turn = self.pages.acquire().await;
        self.seams.lock().extend(from.offset.clone());
        let page = self.place.page(prefix, from).await?;
        self.tally.add(page.result.objects.len() + page.result.common_prefixes.len())?;
        self.seen.lock().note(&page.result.objects, &self.place.prefix());
        if page.page_token.is_some() {
            // In no order, the folder of any key may go on in the next page.
            let objects = &page.result.objects;
            let ends =
                objects.iter().rev().take(if are_in_order(objects) { 1 } else { usize::MAX });
            self.seams.lock().extend(ends.map(|it| key_of(it).into_owned()));
        }
        Ok(page)
    }

    /// All objects whose keys begin with `prefix`.
    async fn all(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        self.from(prefix, self.page(prefix, PaginatedListOptions::default()).await?, None).await
    }

    /// The `objects`, with all or none of the parts of each export. `folders` were listed beside them.
    ///
    /// Pages are of different moments. So if a folder with new parts is on several, it is asked for
    /// its marks, and for its parts once those say that all are there.
    async fn settled(
        &self,
        mut objects: Vec<ObjectMeta>,
        folders: &[Path],
        prefix: &str,
    ) -> Result<Vec<ObjectMeta>> {
        let (mut roles, mut new) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        let keys = objects.iter().map(|it| (&it.location, Some(it.last_modified)));
        let since = Utc::now() - CLOCK_SKEW;
        for (key, written) in keys.chain(folders.iter().map(|it| (it, None))) {
            let Some((folder, role)) = role_of(key, prefix) else { continue };
            let seen = roles.entry(folder).or_default();
            seen.extend(Some(role).filter(|role| !seen.contains(role)));
            new.extend(written.filter(|it| *it > since).map(|_| folder));
        }
        let mut checks = Vec::new();
        for (&folder, roles) in roles.iter().filter(|it| it.1.contains(&Role::Part)) {
            let is_torn =
                || self.seams.lock().iter().any(|seam| seam.starts_with(&*stored_key(folder)));
            let is_unfinished = is_unfinished(roles);
            if is_unfinished || (new.contains(folder) && is_torn()) {
                checks.push(self.parts_of(folder.to_owned(), is_unfinished));
            }
        }
        let checked: HashMap<_, _> = try_join_all(checks).await?.into_iter().flatten().collect();
        objects.retain(|it| match role_of(&it.location, prefix) {
            Some((folder, Role::Part)) => !checked.contains_key(folder),
            _ => true,
        });
        objects.extend(checked.into_values().flatten());
        Ok(objects)
    }

    /// The `folder` with the parts that count, unless it is no export's.
    async fn parts_of(
        &self,
        folder: String,
        was_unfinished: bool,
    ) -> Result<Option<(String, Vec<ObjectMeta>)>> {
        let role = |object: &ObjectMeta| {
            role_of(&object.location, &folder).filter(|it| it.0 == folder).map(|it| it.1)
        };
        let marks = match was_unfinished {
            true => vec![Role::Staging],
            false => self.all(&format!("{folder}_")).await?.iter().filter_map(role).collect(),
        };
        let mut parts = Vec::new();
        if marks.contains(&Role::Success) || marks.contains(&Role::Generation) {
            parts = self.all(&format!("{folder}part-")).await?;
            parts.retain(|it| role(it) == Some(Role::Part));
        }
        Ok((!marks.is_empty()).then_some((folder, parts)))
    }

    async fn wanted(
        &self,
        objects: Vec<ObjectMeta>,
        prefix: &str,
        known: &Constants,
    ) -> Result<Vec<File>> {
        let (mut last_folder, mut files) = ((String::new(), Some(known.clone())), Vec::new());
        let marks = marks_of_folders(&objects);
        let filled = objects.iter().filter(|it| it.size > 0 && self.search.is_for_csv());
        let shapes = NameShapes::of(filled.map(|it| it.location.as_ref()));
        let is_named_as_data = |name: &str| {
            self.search.has_extension(name) || (self.search.is_for_csv() && shapes.fit(name))
        };
        for object in objects {
            let Some(rest) = object.location.as_ref().strip_prefix(prefix) else { continue };
            let (folder, name) = rest.rsplit_once('/').unwrap_or(("", rest));
            if folder != last_folder.0 {
                last_folder = (folder.to_owned(), self.enter(known, prefix, folder)?);
            }
            // Some programs mark each folder with an empty object.
            let is_empty = object.size == 0 && !databricks::is_mark(name);
            let is_mark =
                is_empty && (!is_named_as_data(name) || marks.contains(object.location.as_ref()));
            if let Some(inside) = last_folder.1.as_ref().filter(|_| !is_mark)
                && self.search.is_data(&|| self.location_of(&format!("{prefix}{folder}")), name)?
            {
                // The library drops the slash that ends a mark's key, so only a look tells.
                let named = || Object { key: object.location.clone(), ..self.place.clone() };
                if !is_empty || single(&named()).await?.is_some() {
                    files.push(pin(self.place, object, inside.clone()));
                }
            }
        }
        Ok(files)
    }

    /// Enters each of the folders of `path`, which begins at `prefix`.
    fn enter(&self, known: &Constants, prefix: &str, path: &str) -> Result<Option<Constants>> {
        let (mut known, mut at) = (known.clone(), 0);
        for name in path.split('/') {
            let parent = || self.location_of(&format!("{prefix}{}", &path[..at]));
            let Some(inside) = self.search.enter(&known, &parent, name)? else { return Ok(None) };
            (known, at) = (inside, at + name.len() + 1);
        }
        Ok(Some(known))
    }

    fn location_of(&self, folder: &str) -> String {
        format!("s3://{}/{}", self.place.bucket, folder.trim_end_matches('/'))
    }
}

/// A directory bucket lists in no order, and cannot start after a key. Empty objects are left out,
/// since the key of a folder's mark has lost its slash.
fn are_in_order(objects: &[ObjectMeta]) -> bool {
    objects.iter().filter(|it| it.size > 0).is_sorted_by_key(key_of)
}

fn key_of(object: &ObjectMeta) -> Cow<'_, str> {
    stored_key(object.location.as_ref())
}

/// The keys of the empty objects that have others beneath them.
fn marks_of_folders(objects: &[ObjectMeta]) -> HashSet<String> {
    let empty = objects.iter().filter(|it| it.size == 0);
    let empty: HashSet<&str> = empty.map(|it| it.location.as_ref()).collect();
    let keys = objects.iter().filter(|_| !empty.is_empty()).map(|it| it.location.as_ref());
    let folders = keys.flat_map(|key: &str| key.match_indices('/').map(|(at, _)| &key[..at]));
    folders.filter(|folder| empty.contains(folder)).map(Into::into).collect()
}

/// What a key under `prefix` is to an export, and that export's folder, which ends in a slash.
fn role_of<'a>(key: &'a Path, prefix: &str) -> Option<(&'a str, Role)> {
    let (key, mut at) = (key.as_ref(), prefix.len());
    for name in key.strip_prefix(prefix)?.split('/') {
        let is_last = at + name.len() == key.len();
        if let Some(role) = Role::of(name).filter(|role| is_last || *role == Role::Staging) {
            return Some((&key[..at], role));
        }
        at += name.len() + 1;
    }
    None
}

fn pin(place: &Object, object: ObjectMeta, constants: Constants) -> File {
    File {
        location: place.location_of(&object.location),
        size: Bytes(object.size),
        // A listing and a look at one object tell the time with different precision.
        modified_ns: object.last_modified.timestamp().saturating_mul(1_000_000_000),
        tag: object.e_tag,
        constants,
        ..File::default()
    }
}

/// Ascending points above `last`, between which there may be a page of keys or more. If a page ran
/// from `part-00000` to `part-00999`, they are `part-01` to `part-09`, and `part-1` to `part-9`.
fn cuts(first: &str, last: &str, prefix: &str) -> Vec<String> {
    let shared = first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
    let is_hex = last.bytes().skip(shared).take(8).all(|byte| byte.is_ascii_hexdigit());
    let places = (prefix.len()..shared).rev().filter(|&at| last.as_bytes()[at].is_ascii_hexdigit());
    let at_place = |at: usize| {
        let digits = if is_hex { "123456789abcdef" } else { "123456789" }.chars();
        let above = digits.filter(move |digit| *digit as u8 > last.as_bytes()[at]);
        above.map(move |digit| format!("{}{digit}", &last[..at]))
    };
    places.take(PLACES_TO_CUT).flat_map(at_place).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_ascend_from_the_last_key() {
        let cut = cuts("t/part-07000.parquet", "t/part-07999.parquet", "t/");
        assert_eq!(cut[..4], ["t/part-08", "t/part-09", "t/part-1", "t/part-2"]);
        for (first, last) in [("t/ü/0a3f99c2e1", "t/ü/0c00aa11b2"), ("t/a", "t/z"), ("t/x", "t/x")]
        {
            let cut = cuts(first, last, "t/");
            assert!(cut.is_sorted() && cut.iter().all(|it| it.as_str() > last), "{cut:?}");
        }
    }
}
