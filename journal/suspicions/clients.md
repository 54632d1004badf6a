# Clients: what had only been suspected

| Suspicion | Verdict |
|---|---|
| A pass expires after a day, so a long-lived shell loses its settings at its next reconnection. | It was true, and [k10](../bugs/k10-settings-lost-at-a-takeover.md)'s fix covers it. A shell whose pass is refused logs in again and sends its session in a header of its own. The test voids the pass by a new password, which ends in the same refusal. Nobody has waited a day. |
| The shell drops the rows that it holds, if a stream ends before their page does. | No longer so, by reading: `travel` takes such an end for a break, and asks again from the last row that it has passed on. No server is known to end a stream there, so there is no test. |
| A cancel that arrives while one write of a text commits is forgotten, and the following statements run. | No longer so. A text of 60 writes and commits, and then an endless query, was cancelled at a random moment 60 times over each protocol, and each time ended with 57014. |
