# ops61: a given-up worker proves a backup once all that went on are emptied (open)

**Found by** the catalog's simulation, at seed 5,003,060.

**How it shows.** A catalog is accepted while a replica is away, and changes are confirmed without it. Then the catalog, the coordinator's folder and every disk that has those changes are lost.
The absent replica returns beside a backup, and the others start empty. `RECOVER` succeeds, and answers lack those changes, where an error would have told of the loss.

**Cause.** The acceptance was the word that this replica is gone, and nothing that is left remembers it.

**Why no fix is possible.** The same bytes are on every disk if there was no acceptance, and the catalog was lost with one worker of two, or with one zone. That must recover.
To demand `ACCEPT` whenever a replica is empty beside a backup would refuse that, ask an administrator who knows no more, and bring back no change, since none has a copy.
It is [ops26](ops26-refused-workers-vouch-for-a-backup.md)'s limit, with those that went on emptied and not away.

**The simulation was wrong here.** It destroys the disks that an acceptance leaves out, if they could be a quorum. In this seed the one that was left out was the only replica of its zone: no quorum, but enough for a proof.
To destroy such disks too would have taken many histories away. So all histories stay, and the judge writes a change off only if all of these hold:

- More disks have been emptied than any quorum can outlive.
- A disk that an acceptance left out, and that has been told nothing since, takes part in the proof.
- Neither the database nor any replica has the change.

It fails if that happens in more than one seed of 20,000. Each rule that is taken out fails as many seeds as before.

**Tests.** `test_ops61_…` in `tests/bugs/test_histories.py`, whose emptied case is expected to fail, and `ops61_…` in the simulation.
