# m7: a late handshake had a worker probe all its peers

**How it showed.** On 1,000 workers of an overloaded machine, links changed over 120,000 times though none was cut. The
part played by the probes was found by reading.

**Cause.** A peer that is slow to shake hands is called through a detour. Any new detour set off a survey of all other
links, which added to the load that had made the handshake late.

**Fix.** If the peer's machine has accepted the connection, the network is not in doubt, and there is no survey.

**Test.** `m7_…` in `crates/transport/src/flight/tests/detours.rs`.

**Cost.** Behind a proxy that accepts connections and passes nothing on, broken links are found one call at a time.

**Second try.** It fell short on 240 starved workers: a connection that was made again was not seen to be shaking hands, and nine
others were still asked. [m8](m8-links-stay-in-doubt-after-a-cut.md) replaced the rule.
