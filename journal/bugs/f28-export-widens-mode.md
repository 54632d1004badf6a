# f28: an export widened the mode of the file that it replaced

**How it showed.** `COPY … TO` over a file of mode 0600 left one of 0644.

**Cause.** The draft was made with the default mode, and renamed over the file.

**Fix.** A draft that replaces a file is made private, and then given that file's owner, group and mode. If
the group cannot be kept, its rights are not either.

**Test.** `test_f28_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Through a link, and over a file of mode 0400, the mode was kept. So was that of an empty folder.
