# Editing a name after its release has fired

## Problem

A name determines its record's keys, and a fired record is frozen. One missed check-in therefore took the working name from its owner for ever.

## Options

They were compared on paper.

| Option | Why not |
|---|---|
| Members keep the fired version beside later ones | Seals, manifests and repair carry one version of each record. P4's proof rests on the freeze |
| Release a copy, as a lock does | Every overwrite would be two writes that are not atomic, and the releases of earlier builds would stay frozen |
| Map the name to another record index | About 45 call sites derive the index, and the catalog, the ledgers and the release index are keyed by it |
| **Keep the index, and change the keys** | Chosen. One function derives a record's keys, and one reads it |

The catalog and the release index compare versions of one name, so a successor starts above the fired version, even if its shard has a lower configuration number. It first gets a plain copy, at the cost of one
write of up to 2 MiB. Every write path then works unchanged, with its conflicts, consent and merges.

Only an overwrite does that. `rm` and `release cancel` are how an owner stops a release, so they still say that it is too late.

## What went wrong

An absent record in a network that has lost data is unconfirmed, so at first every fired record there read as lost, because its successor might have been. An existing rollback test found that.
A successor can exist only after the deadline, so a loss before it is now ignored.

## What it costs

A read of a fired record takes a second round trip, to another committee, which can link the two. A new device reads each fired predecessor once.
