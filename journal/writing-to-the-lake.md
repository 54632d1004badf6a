# How is the lake written once?

Workers write the files as they do for any export, so retries and pivots are the ledger's business. Rows are sorted by their partition, and a task
has one file open. A writer for each partition would need no sort, but memory for every partition in every task, and leaves tasks × partitions files.

**Iceberg.** The `iceberg` crate gives the transforms, the manifests and the messages. Its `Transaction` is not used: it can only append, and
tries again after a lost answer as if nothing had happened. Our commit requires the snapshot that it follows and has one id for all its tries, so
repeating it is harmless, and loading the table tells whether it happened. The statement is refused inside a transaction, since two catalogs cannot commit together.

Replacing the rows writes a snapshot with no parent, as Java's `REPLACE TABLE` does. Listing each old file as deleted would mean reading and
rewriting every manifest.

**Overwriting a folder.** Deleting the old parts and then moving the new ones in leaves neither after a crash. So the parts of each export have a
generation in their names, and a mark in the folder says which counts. It costs a reader two `stat`s for each local folder, and in a bucket one
more request if a listing of our parts has several pages.

Not tried: Amazon S3, or any catalog but pyiceberg's behind our own REST front.
