# The console is only a client

**The problem.** The plots are of the whole cluster, but appends are counted in each gateway, and nobody keeps history.

| option | |
|---|---|
| every gateway samples all nodes and keeps a ring | not built: gateways times nodes calls, for ever, whether or not anyone looks |
| the page scrapes each node's `/metrics` | not built: those ports are private, and of other origins |
| the page polls `/v1/status`, and takes differences | chosen |

So the console has no route that returns data, and nothing to authorise: what the token may see is decided where it
always was. The price is that the plots begin empty. Each gateway's count of appends carries that gateway's own clock, so
a restart or a slow answer makes no spike. Totals leave silent shards out, which would have been a dip and then a spike;
the status now says so (`silent_shards`), and the plot has a gap. With `quarry bench appends --rate 2000` through two
gateways the plot read 1.99K.

All timings below are from headless Chromium on a shared machine with a load of 80 to 110 on 32 cores.

**400 stores**, as 406 real processes, with appends and repacks running. Seven were then killed, and stood out on the
map at once. A status was 67 KB, and took 39 ms (median of nine; 79 ms in a second run). I had thought 406 table rows
too few to matter. Drawing them took 145 ms at every status (48 to 192); with all nodes on the map and only the worst 50
in the table it takes 15 ms (8 to 37).

    go test -tags tools ./test/console -run LoadAndTrouble -up '--store 400 --listen 127.0.0.1:5000'

**100,000 extents.** One rectangle for each took 127 to 197 ms a frame, too slow to zoom. Pieces too narrow to tell apart
now share a bar, in the colour of the least settled: 2 to 17 ms. Fetching and parsing the layout is the real cost, 18 MB
and 0.4 to 0.8 s, so the page rests at least as long as it took. A ranged `?layout` would lift the limit of 500,000
pieces, and was not built. At first every changed layout was kept below the strip, but each append changes it, so a
repack would have scrolled away in ten seconds. Only those that were replaced by more than appends are kept.

**Names.** Markup is the obvious danger: the page builds elements, and its policy forbids making them from strings (a
planted `innerHTML` was blocked, and failed the test). The less obvious one is the URL. A browser resolves `.` and `..`,
also when they are percent-encoded, so the key `../../status` would aim the admin token at another route. The page sends
bucket and key as one segment. With plain slashes planted, the test fails at the key `.`.
