# An issuer without UDP blocked every new record

**Found** by a model tester, who dropped the UDP packets of the first issuer. Each `put` of a new name exited 4, although both standbys ran.

**Cause.** No circuit reached the issuer, but it answered over TCP, so it stayed the only one that signs.

**Fix.** An issuer states that it has failed while it has no overlay link. Ignoring it by the table of link outages was rejected: that changes which
entries a stored log accepts, and would keep every issuer out for a minute after a short outage of the whole network.

**Test.** `standby_signs_while_the_first_issuer_has_a_link_outage`, which fails without the fix.

**Cost.** Two statements for each outage. The standby takes over 12 s after the last link has closed, and stays first if it signs for 30 s.
