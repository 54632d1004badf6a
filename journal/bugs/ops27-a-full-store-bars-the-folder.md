# ops27: an export that filled its store left everything, and barred the folder

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A store refused all writes from one move on. The parts and their sources stayed, and every later `COPY` got 58P02.

**Cause.** Since [ops16](ops16-a-replaced-coordinator-deletes-parts.md) an export wrote a mark before it deleted anything. And its coordinator took its own ended export for one that might still move parts.

**Fix.** `publishing` itself now warns the successor of late deletes, so calling off writes nothing. A coordinator knows which of its own exports have ended.

**Cost.** The successor of any export that had begun to publish numbers its parts from a random number, unless it finds parts of another format. Where the deletes failed too, another coordinator still refuses the folder while the first lives.

**Tests.** `test_ops27_…` in `tests/bugs/test_exports.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
