# p22: one call that was stuck kept restarted workers from joining

**How it showed.** Two restarted workers stayed `joining` for 20 s, and three writes of three copies failed with 53000
meanwhile.

**Cause.** A round waited for every disk, and a worker may claim to be busy for 20 s. Which call it was in that run is
not known. A write waited only 15 s for a worker that was joining.

**Fix.** After 3 s a round does without a disk's answer, if another has come or gone or waits to join. That is not held
against the disk. A write waits 45 s for a worker that is joining.

**Tests.** `test_p22_…`, in which one worker cannot list its folder.

**Cost.** None.

**Second try.** The syncs of one worker hung: all of them, those of its archive, or those of its stamp. No statement failed. Among three
workers none waited. Among two, changes waited for up to 46 s in all, until the disk showed as failed.
