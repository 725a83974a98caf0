# `quarry put -` failed if its pipe was quiet for two minutes

**Found by** a tester of the clients, on real processes.

**How it showed.** A producer wrote 20 MB, and paused for 130 s. The put ended with "bad request", and the stream was gone.

**Cause.** The gateway gave up every body that stood still for two minutes.

**Fix.** An admitted `PUT` in chunks or of over 1 MiB may pause for a day. Strangers, short bodies, other requests and the rest of a refused body still have two minutes.
TCP keepalives find a dead machine in the same two minutes, and a revoked key is cut off as before. A quiet upload now also
[leaves draining stores](unfinished-upload-holds-up-a-drain.md), which it did only when bytes arrived.

**Tests.** `TestOnlyAnAdmittedBodyThatIsBeingReadMayPause`, `TestAQuietUploadHoldsUpNoDrainAndOutlastsItsTerm`.

**Cost.** A frozen client on a live machine keeps its upload's memory and chunks for a day, within its key's share. It could do so before with a byte a minute.
Each read of a long body sets a timer.
