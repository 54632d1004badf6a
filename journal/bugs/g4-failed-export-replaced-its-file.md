# g4: an export to a bucket failed, and had replaced the file

**How it showed.** The answer to `CompleteMultipartUpload` was cut off, or repeated a key with `SlowDown` in
it. The statement failed, and the old object was gone.

**Cause.** `Upload::complete` took any error for "not written".

**Fix.** The library is shown only the ETag of that answer, and a cut one is asked for again. If completing
still fails, the upload is aborted, which settles it, and the object's metadata says whether it is this
upload's. If the store does not tell, the error is `08007`. So it is on a disk if the folder's sync fails
after the rename.

**Test.** `test_g4_…` in `tests/bugs/`.

**Cost.** One exported file always goes as a multipart upload, since a plain `PUT` cannot be called off: three
requests for a small file, and an ETag that is no MD5. It has the metadata `pivotwell-upload`.

**Second try.** 42 exports over one object, with each request cut, lost, dropped or denied at random. The
object always agreed with what the statement said. Empty exports worked too.
