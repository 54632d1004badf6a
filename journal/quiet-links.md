# Quiet links

**The problem.** On 999 machines, connections that carried nothing took 24% of every core. A worker pinged each of its callers every 10 s, and
callers stayed for 15 minutes, so one shuffle left a million pings a round. The same run had detours with no fault: a knock that took over 100 ms
was taken for a cut link, and each detour sent its bytes twice over links that were only full.

## Idle connections

| Option | |
|---|---|
| Ping less often | It still grows with the square of the workers. Not built. |
| TCP keepalive | It costs the same packets. Not built. |
| **A worker pings nobody, and drops a connection on which no byte has moved** | Chosen. A caller that waits pings by itself, so 70 s of silence with a call open means that it is paused or gone. |

A coordinator still pings a silent worker. Orders can go on being written to one that is paused, so there silence cannot be seen in the bytes.

Closing is not free either: a thousand new connections cost a worker two thousand handshakes, counting both ends.

| Option | |
|---|---|
| Keep the ring and the grid, and close the others after 30 s | The transport would have to know the routes, and a cluster that shuffles directly every minute would shake hands each time. Not built. |
| Keep a connection for three times the longest gap between its calls | Built first. The gaps inside one slow shuffle counted too: 20 s after it, a worker of 128 still had 60 sockets. |
| **The same, counting only gaps of over 10 s** | Chosen. A peer that is called again and again pays for one more handshake, and then stays. The twelve most called stay for five minutes. |

Before, that worker had 262 sockets. Now it has 26, and writes 37 times a second against 36 at first. That run had a quarter of the rows, and the shuffle took the grid
and called 36 peers, so the two changes were measured together.

## Load or a cut?

| Option | |
|---|---|
| Always wait a whole timeout without a byte | Every cut link would cost its first reader 2 s, and nearly 10 s on a thousand workers, where it cost half a second. Kept only for a peer whose machine answers. |
| A longer limit for the knock | A full link can delay a packet for any time. Not built. |
| **Race knocks against pings through a third node** | Chosen. The way round shares the queues at both ends and needs two processes, so under load a knock wins unless it is lost. Three losses in turn mean a cut. |

The more peers are in doubt, the longer a knock has before anybody else is asked, and at most four late peers are searched for at once.
The race is tested with made-up delays, and the cuts with real dropped packets. Detours on real full links have not been counted again.

## Hot holders

At three queries a second about 35 workers sent 25 times the median's bytes. Two causes lay in the file store.

**A read that waited 0.2 s was also sent to the other holder,** and all of that worker's readers then moved there for 10 s, whether or not it had answered.
Now the other holder refuses such a read while it has two reads under way for each network thread. The reader asks again ever more seldom, and moves only if the
second read has won. A credit in heartbeats was not needed: the holder's own answer is fresher, and costs one small call.

**A table on few workers was sent anew for each query.** [The first cache](reads-from-peers.md) kept bytes for one query, so that whether a table can be read would not
depend on earlier queries. That still holds: a later query fetches one byte of the file, and then uses the kept bytes. So a holder still answers one call for each file,
query and reader, which is what remains of the heat. A cache on disk was not built, since it would have to be erased with its table, also on a worker that is away.
In memory it has 1% of the pool, which is 20 MB in a worker of 3 GiB, and a table that needs more than that of one reader is sent again.
