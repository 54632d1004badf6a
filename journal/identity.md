# Identity is never guessed

## The problem

A restored backup kept the cluster's id, and a replica was a worker's name. So the folders of a backup's trial were the cluster's own, as far as any
node could see, and `RECOVER` guessed from names, disk ids and signs of copying which history was real. Each fix bred the next: ops36, 40, 41, 52, 57,
62, 64, 67, 71 and 72 are one question. Four of them were still expected failures.

## The decision

1. **Whatever goes on apart from the cluster has another id.** `restore` draws one. So does a catalog that is proven as a copy, or accepted without a proof,
   since people also try backups by copying files. The folders take the new id before they are told of any commit, and then refuse the old catalog.
2. **A replica is a disk's random id.** Its name is kept for messages, and for one rule: a new disk under an absent replica's name says that the old disk is gone.

Gone are `Witness`, `Standing`, tentative and stepwise recoveries, the verdict `Disowned`, stand-ins for former names, and the revision at which a folder was copied.
One rule of theirs stays, for clones: a forced history is refused if the disks at hand show that it had no quorum.

| Choice | Why not the other way |
|---|---|
| An old backup needs `--adopt ID` once the cluster has a later id. | It could adopt any descendant of its own id. But a rehearsal on copies is such a descendant, and only an administrator knows which is real. |
| A copied catalog takes its id when it is proven, not when it is opened. | A stale copy that is started by mistake would fence the real catalog. |
| An adoption rewrites a folder as it joins. | Until then, an old coordinator that still runs would confirm commits during the replay. |
| A failover keeps the id. | Each would outdate all backups. A standby that is tried out needs `ACCEPT`, which draws one. |
| The cluster's first id never changes. | It names the cluster in backups, exports and the oldest replicas' key. |
| An emptied disk is replaced by an ordinary change of the set, and by force only where that has no quorum. | With one or two workers, an emptied disk would otherwise need an administrator. |

An earlier version's set has only names. The migration takes the disk that is listed under each. Where there are several or none, the member has a small
number for an id, and the disk with its name speaks for it until the set next changes.

## What the simulation found

It now has disk ids, cluster ids, adoptions with and without the later ids, and copies by hand. 60,000 seeds pass. With the trial's id set to the cluster's, 4 of 10,000 give an old answer.

- **Any disk under a replica's name counted as its successor.** After two workers swapped names, a replica that was only away counted as heard, and a stale catalog was proven.
  Now a successor must have been first told under that name.
- **A new disk under the name of a replica that lives on elsewhere** can still help to prove a stale catalog. That is the price of letting emptied disks rejoin unaided, and the
  simulation counts it as damage to that replica.

## What a second tester found

Five of the six cases in `tests/bugs/test_cluster_ids.py` gave old rows or lost a table. Three rules mend them, and each refuses in doubt.

- **A refusal threw evidence away.** A worker with a later id used to stop a stale catalog by joining. Now it names its disk as it calls, and a listed disk with an unknown id
  counts as ahead, until the same disk joins with a known id or the catalog is accepted. That also stops the reads of a coordinator whose workers were adopted.
  The price is that a trial's copy stops the cluster while its original is away. The catalog keeps a note of it, which is no commit, since the worker exits and the coordinator may restart.
  In the simulation, 91 of 10,000 seeds give an old answer without this rule.
- **A restored file can be copied before it starts.** So a restored catalog takes another id at its first proof, like any copy.
- **An administrator may adopt a trial's id.** A forced history is now refused where a quorum of the catalog's replicas is at hand, and none of them took part in it.
  That is no help if those are away, or if the trial kept the disks' ids and forced nothing.

The sixth was a rehearsal that kept the real workers which were pointed at it. Its coordinator went on adopting for as long as it ran. Now that ends with the proof, after which a folder takes
the new id only when it is told of a commit, and one that is ahead is told of none. A standby that is promoted on copies of all folders is proven without `ACCEPT`, so it keeps the id.

## What a third tester found

A clone [replaced its original's backups](bugs/id7-a-clone-replaces-the-backups.md).

A database that `CREATE DATABASE … TEMPLATE` made was not seen as a copy, since its tables keep their OIDs. The database's own OID is now noted too, in a counter of its own, so that an upgraded catalog does not look moved.

A clone's workers that joined before their originals were taken by `RECOVER`, since the originals then give up their disks' ids. Two workers with one disk prove that there is a clone. So such a disk now
shows no later commit to a recovery, until the coordinator restarts. The rule that it replaces guessed by the workers' names.

## What is left

A rehearsal with `--adopt` takes a real worker that joins before its proof, and later one that has no commit which it lacks. The first is what `--adopt` asks for. The second has the same bytes as a worker
that was away during a real recovery, or was rolled back by a snapshot, and those must catch up unaided. So does a cluster that was copied by hand, which is a moved one as far as it knows.
It deletes that worker's files of tables that it has dropped, so a table is lost if it gets all holders. It refuses the worker only where both the original and its copy run, which no rollback explains.
For the same reason a session behind a gateway may move to it: the cluster's sessions must outlive a move of its catalog.

Snapshots of all machines keep every id, and a start from them looks like a start after a loss of power. A new id at each such start would outdate every backup
at each outage. So if the clone's workers replace most replicas, a recovery takes the clone's changes: the same steps are a rollback of the catalog and a minority, which it must mend.

A cluster whose only replica has lost `tables/disk` needs `ACCEPT CATALOG`, which gives nothing up. It used to be known by its name.
