# Stability: what had only been suspected

| Suspicion | Verdict |
|---|---|
| A program of any size passes while no worker is known. | True, and fixed: [c24](../bugs/c24-large-program-before-any-worker.md). |
| The index of exchange files is a hundredth of them for long sort keys. | True, and fixed but for keys that agree in 256 bytes: [c25](../bugs/c25-index-of-long-sort-keys.md). |
| Iceberg's manifests are decoded with no bound. | See [files](files.md). |
| A panic on the scheduler's thread leaves a coordinator that is up and does nothing. | True. It now ends the process, as part of c4. No way to cause one is known, so it has no test. |
| A coordinator stops when nobody reads its standard error. | True, and fixed: [c23](../bugs/c23-unread-log-stops-a-node.md). |
| No node raises its limit on open files. | True. Each now raises it to the hard limit as it starts. |
| A late handshake sets off a storm of probes. | It did set off a survey, and no longer does: [m7](../bugs/m7-late-handshake-sets-off-probes.md). |
