//! The edits that bring back what a backup with rows has. They commit like any others.
//!
//! Tables and files get new ids, so nothing that is restored can be taken for the original.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use pivotwell_protocol::{Error, FileId, Result, SqlState};
use pivotwell_snapshot::WrittenFile;

use super::BackedUpCatalog;
use crate::contents::{Contents, Edit, Written};
use crate::loaded_files::FileLoad;
use crate::{
    AuditEntry, Catalog, Directory, DirectoryChange, Layout, QualifiedName, Refill, Table,
    TableDefinition, Views,
};

/// The new copies of a backup's files, by the ids that they have in the backup.
pub type RestoredFiles = HashMap<FileId, Arc<WrittenFile>>;

/// All that an empty cluster is to have, but for the files.
pub(crate) struct RestoredCluster {
    pub tables: Arc<BTreeMap<String, Arc<Table>>>,
    pub views: Arc<Views>,
    pub directory: Directory,
    pub audit: Vec<AuditEntry>,
}

/// What one table of a backup is to become.
pub struct RestoredTable {
    pub name: QualifiedName,
    pub layout: Layout,
    /// The [version](Table::version) of the table that it replaces, and what the directory must follow.
    pub replaces: Option<((i64, u32), Vec<DirectoryChange>)>,
}

impl Contents {
    /// Fails if restoring a cluster would take anything away but administrators.
    pub fn check_empty(&self) -> Result<()> {
        let Some(found) = self.directory.first_own_object() else { return Ok(()) };
        let message = format!("the cluster is not empty: it has {found}");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("Restore into a new cluster, or restore single tables with RESTORE TABLE."))
    }
}

impl Catalog {
    /// Nor may it have a table that `UNDROP` could bring back, since a restore forgets those.
    pub fn check_empty(&self) -> Result<()> {
        let contents = self.contents()?;
        contents.check_empty()?;
        let dropped =
            self.dropped_tables(&contents.directory.principal_of(crate::RoleId::CLUSTER), None)?;
        let Some((name, _)) = dropped.first() else { return Ok(()) };
        let message = format!("the cluster is not empty: it has the dropped table {name}");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
            "Restore into a new cluster. If no dropped table is of any use, VACUUM erases them all.",
        ))
    }

    pub fn restore_cluster(&self, backup: &BackedUpCatalog, files: &RestoredFiles) -> Result<()> {
        let (mut tables, mut ids, mut edits) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for old in backup.tables() {
            let new = self.copy_of(old, old.definition.name.clone())?;
            if let Some(layout) = backup.layout(old) {
                edits.extend(fill(backup, old, &new, layout, files)?);
            }
            edits.extend(settings(backup, old, &new));
            ids.insert(old.id, new.id);
            tables.insert(new.definition.name.clone(), new);
        }
        let cluster = RestoredCluster {
            tables: tables.into(),
            views: backup.contents.views.clone(),
            directory: backup.contents.directory.with_table_ids(&ids),
            audit: backup.audit.clone(),
        };
        self.edit([Edit::RestoreCluster(cluster.into())].into_iter().chain(edits))
    }

    /// `old` is a stored table of the `backup`.
    pub fn restore_table(
        &self,
        backup: &BackedUpCatalog,
        old: &Table,
        RestoredTable { name, layout, replaces }: RestoredTable,
        files: &RestoredFiles,
    ) -> Result<()> {
        let table = self.copy_of(old, name.to_string())?;
        let filling = fill(backup, old, &table, &layout, files)?;
        let (making, following) = match replaces {
            Some((old, changes)) => (
                Edit::Refill { old, table, layout, reason: Refill::Restore },
                Vec::from_iter(changes.into_iter().map(Edit::Directory)),
            ),
            None => (
                Edit::CreateTable { table: table.clone(), layout: Some(layout), replace: false },
                Vec::from_iter(settings(backup, old, &table)),
            ),
        };
        self.edit([making].into_iter().chain(filling).chain(following))
    }

    fn copy_of(&self, old: &Table, name: String) -> Result<Arc<Table>> {
        old.definition.check_readable()?;
        let definition = TableDefinition { name, ..old.definition.clone() };
        let mut table = self.new_table(definition, old.statistics.clone(), old.layout_version)?;
        Arc::make_mut(&mut table).analyzed_at = old.analyzed_at;
        Ok(table)
    }
}

fn settings(backup: &BackedUpCatalog, old: &Table, new: &Arc<Table>) -> impl Iterator<Item = Edit> {
    let settings = backup.settings.get(&old.id).copied().unwrap_or_default();
    let retention = |it: Duration| Edit::Retention { table: new.clone(), retention: Some(it) };
    let auto_analyze = |wanted| Edit::AutoAnalyze { table: new.id, wanted };
    // Its policies are left behind with its grants, and default privileges must not show all its rows.
    let entry = backup.contents.directory.entry_of(old).filter(|it| it.row_security.is_enabled);
    let enable = crate::PolicyChange::Enable(true).into();
    let guard = crate::DirectoryChange::Policies(new.definition.full_name(), enable);
    let all = settings.retention.map(retention).into_iter();
    all.chain(settings.auto_analyze.map(auto_analyze)).chain(entry.map(|_| Edit::Directory(guard)))
}

/// Gives the `new` table the files of the `old` one, with their deleted rows and their levels, and its
/// record of what `COPY` has loaded.
fn fill(
    backup: &BackedUpCatalog,
    old: &Table,
    new: &Table,
    layout: &Layout,
    files: &RestoredFiles,
) -> Result<[Edit; 2]> {
    let mut written = Written {
        layout: Some(layout.clone()),
        files_version: backup.settings.get(&old.id).and_then(|it| it.files_version),
        changes_rows: true,
        ..Written::default()
    };
    for entry in backup.files_of(old).map(|it| &it.entry) {
        let file = entry.stored_id().and_then(|id| files.get(&id));
        let (file, id) = file
            .and_then(|it| Some((it, it.stored_id()?)))
            .ok_or_else(|| Error::internal("a file of the backup has not been restored"))?;
        if entry.deleted.is_some() {
            Arc::make_mut(&mut written.deleted).insert(id, entry.deleted_positions()?);
        }
        if entry.record.level > 0 {
            Arc::make_mut(&mut written.levels).insert(id, entry.record.level);
        }
        written.files.push(file.clone());
    }
    let loaded = backup.loaded.get(&old.id).cloned().unwrap_or_default();
    Ok([
        Edit::RestoreFiles { table: new.id, written: written.into() },
        Edit::Load { table: new.id, load: FileLoad { files: loaded, are_new: false }.into() },
    ])
}
