# The console showed one user's script to the next, ran a write twice, and analyzed every table

**The script.** The editor's text was in the tab's storage, and only that tab's own logout cleared it. After `CREATE USER … PASSWORD '…'` and a login as another user, or a logout in a second tab, it was still there.
Clearing it at every 401 would lose a user's work when their login runs out. So the text is kept with its author's account id, and deleted when the overview names another. A page that was showing another account loads afresh, which also drops answers and caches. Tabs tell each other of logins and logouts, since a hidden tab does not poll.
After a login had merely run out, the text stayed in that tab's storage: see [n11](bugs/n11-a-script-outlasted-its-login.md).

**The double click.** Run was disabled while a script ran, but an insert can end between two clicks. The second click of a double click is now ignored, and so are keys that are held down. The shortcut also cancelled a running script and began it again, and now does nothing.

**`ANALYZE table`.** The console quoted names by their characters, and knew no keywords. It now asks the server's `quote_ident`, for Analyze, the schema tree and completions. The server took `ANALYZE table` for the keyword with no name, and now refuses it.

**Tests.** `tests/test_console_editor.py`.

**Second try.** Only by reading, and by its tests in a browser. Nothing was found.
