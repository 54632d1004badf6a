# Getting the console into the program

`cargo build --release` must give a program with the console inside, and nothing fetched may be
committed. Graph layout, charts and an editor are 1.3 MB of other people's JavaScript.

| Option | Trouble |
|---|---|
| Commit the bundle | It is fetched code, and goes stale unseen. |
| Load the libraries from a CDN | The console must work with no way out, and trust no other site. |
| A separate `npm run build` first | Whoever forgets it gets an old console, or none. |
| **A build script in a crate of its own** | The build needs npm, so without it there is a warning and a page that says what to do. |

Only the program depends on that crate. In the coordinator's, every change to a style sheet would
compile the coordinator again. The script works in a copy under `OUT_DIR`, with `--ignore-scripts`,
and deletes `node_modules` afterwards: with the checkers it is 164 MB.

The policy allows no inline style, which two of the libraries write. `'unsafe-inline'` or a nonce
would have been the usual cure. Instead CodeMirror lives in a shadow root, where it uses constructed
style sheets, and Plot's one `<style>` is removed before its chart is attached. The browser tests
fail on any breach of the policy.

Workers, tables and the editor's schema are read with SQL, in a session of the visitor's, so the
console cannot show what a user's own client could not. The list of queries is not: `ORDER BY
submitted_at DESC LIMIT 100` on `system.queries` reads the whole history, each second for each visitor.
