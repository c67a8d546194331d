# Unavailable releases delayed the other check-ins

**Found.** By a model's review of the check-in, and reproduced in virtual time.

**Cause.** A check-in reads 8 records at once. A read without a quorum held its permit for the whole stall timeout of 20
s, and took it again for each retry.

**Fix.** A permit expires after 5 s. The read continues. On a slow link that only added
to the queue, so the permit is now kept until no member has served a request for 5 s.

**Test.** `unavailable_releases_do_not_wait_for_each_other`.

**Cost.** Each 8 unavailable releases still delay the later ones by 5
s.
