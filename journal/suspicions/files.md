# Files and stores: what had only been suspected

| Suspicion | Verdict |
|---|---|
| An export widens the mode of the file that it replaces. | True, and fixed: [f28](../bugs/f28-export-widens-mode.md). |
| CSV takes a NUL, and joins two rows at a bare carriage return. | True. Both are refused as PostgreSQL refuses them: [f23](../bugs/f23-quoted-carriage-return.md). |
| Two valid files of apache/parquet-testing are called corrupt. | True, and fixed: [f29](../bugs/f29-valid-files-called-corrupt.md). Of 74 files of that set, only the two with false checksums are now refused. `2a11e0a` refused four. |
| An Iceberg table with a mapping of names is refused if times or bytes partition it. | True. Every type of partition value now has a text: [f11](../bugs/f11-iceberg-partition-only-column.md). |
| Damage in our own exports is silent. | True, and fixed for pages ([f30](../bugs/f30-exports-without-checksums.md)) and footers ([f32](../bugs/f32-damage-without-a-checksum.md)). |
| A manifest that is cut at the end of a block passes as a shorter one. | True, and fixed: [g3](../bugs/g3-manifest-cut-at-block.md), and [g20](../bugs/g20-manifest-list-cut-without-parent.md) for the list. |
| Parts stay behind if the store fails while a publish is undone. | True, and nothing can delete them then. The staging folder stays too, so no query counts them: [f2](../bugs/f2-half-an-export.md), whose test denies those requests. |
| A failed export leaves `begun` if no listing is answered. | True, and fixed. It lists before it writes, and deletes that object without a listing: [g15](../bugs/g15-cut-answer-not-retried.md). |
| `restore` does not refuse a catalog whose coordinator runs. | True, and fixed: [g19](../bugs/g19-restore-under-a-coordinator.md). Under a paused coordinator, a catalog with users was refused too, on SQLite and PostgreSQL. |
| Iceberg's manifests are decoded with no bound. | True, and fixed: [c29](../bugs/c29-iceberg-metadata-without-a-bound.md). |
