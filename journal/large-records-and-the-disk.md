# Large records at 150 MB/s meet the disk

Neither load of large records settled at 150 MB/s. These are single runs on one AMD EPYC of 32 cores, with all stores on one virtual disk.

    scripts/bench.sh appends --rate 14700 --size long --pulse 1s --connections 1000 --duration 70s --rotate 40s --quick
    scripts/bench.sh media --rate 150MB --writers 500 --size 16MiB --min-piece 32KiB --max-piece 512KiB --duration 100s

| load | append p99 in ms, for each ten seconds | in the worst seconds, the disk wrote | and a separate fsync took up to |
|---|---|---|---|
| records of 4 to 16 KiB, with [reused staging files](reused-staging-files.md) | 42, 60, 1,819, 7,438, 8,585, 6,652, 1,016 | 350 to 480 MB/s | 41 to 86 ms |
| recordings, without reused files | 18, 15, 17, 2,687, 34,865, 31,982 | 370 to 530 MB/s | 131 to 211 ms |
| recordings, with repacked slabs reusing files too | 17, 16, 17, 2,474, 34,079, 30,015 | mostly 310 to 470 MB/s | 130 to 223 ms |

**The disk is the limit.** In those seconds the servers mostly used under ten cores, and little was being discarded. The disk took about 400 MB/s.
Three staged copies of 150 MB/s are 450 MB/s, and repacking recordings doubles that. So this disk allows about 65 MB/s of recordings, and about 100 MB/s of log text.
Whether 80 % of that settles was not tried.

**What spoils these runs.** A first run of recordings, with reused staging files alone, was cut off after 160 s without a result, and its data was probably left on the disk.
Both later runs of recordings ended after about 50 s with a failed write for every writer. A full disk is the likely reason, but the error was not recorded.
They ended about when the first files are deleted, so they cannot tell whether repacked slabs should reuse files. That change was left out.
