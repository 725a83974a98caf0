# One lost probe sent a client on a detour

**Found by** the simulation's budget of steps, in seed 27 of `TestUpgrading`, whose network loses a tenth of all messages.

**Cause.** A client probed a silent leader by all ways at once, and the direct way only once. In 21 s, 914 calls were forwarded, though no link was broken.

**Fix.** The direct way is probed first. After 50 ms it is probed again, and only then the others.

**Cost.** A broken link is gone around 50 ms later. That seed still uses over 90 % of the budget, at about as many steps for a request as before the detours were changed.
