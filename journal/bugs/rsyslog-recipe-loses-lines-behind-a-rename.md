# Rsyslog recipe loses lines behind a rename

**Found by** an outside test of the recipes.

**How it showed.** With logrotate's `create`, 18 of 225 lines never left the host: those written between the rename and the program's reopening.

**Cause.** rsyslog 8.2302 leaves a renamed file as soon as another has its name.

**Fix.** The recipe asks for `nocreate`. Three runs then had each of 335 lines once. A second input for `app.log.1` was tried first: it lost 4 lines, and doubled 15.

**Test.** None in the repository: the result rests on rsyslog's five seconds, which a busy machine can exceed.
