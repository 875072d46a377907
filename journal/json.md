# Reading and writing JSON

A plan that is misread reserves the wrong sky, so the server's decoder was chosen for what it refuses. The client's was chosen for speed, since it reads only what a node wrote.

| Decoder | 2,000 boxes (583 kB), one core, three runs | Used by |
|---|---|---|
| `encoding/json` | 8.8 to 8.9 ms | |
| `bytedance/sonic` | 1.9 to 2.3 ms | the client |
| `go-json-experiment/json`, with our own numbers, points and times | 5.5 to 5.6 ms | the server |

At its defaults sonic read `[1, null]` and `[1]` as the point `[1, 0]`, dropped the third number of `[1, 2, 3]`, took `FLOOR_M` for `floor_m`, and let a second `priority` replace the first, all without an error. The server refuses each of those and names the field. That costs 3.5 ms on a 2,000-volume corridor; an ordinary plan of ten volumes takes 27 µs in all.

Answers that carry volumes are appended by hand into pooled buffers, and sent on every 256 KiB. Over loopback on one core, with the client's share and without the barrier, a query costs 43 to 45 µs with an empty answer and 222 to 228 µs with 200 volumes whose coordinates use every digit (`BenchmarkQuery`). Formatting those floats was about 85% of the encoding.

## The client's library, replaced

Sonic writes machine code as it starts, which the shipped systemd unit denies, so a node panicked under it. The client now uses the server's library, with the rules of `encoding/json` (a6706a6). A flight of 2,000 boxes with full-length coordinates takes 8.0 to 8.2 ms to decode, against 12.6 with `encoding/json` (`BenchmarkDecode`, on a busy machine).
