# The figures of the release

These are all the runs behind [performance.md](../docs/performance.md), the worse and the void ones too. Each line is what `bench/targets ROW:SECONDS` printed, and `bench/targets` alone lists each row's command. Builds used `CGO_ENABLED=0`. Each series had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else but shared its host.

Waits are in ms. `p50` is an ordinary clearance's, `p99` the worst class's, and `max` the longest wait of any request. A class or a timing is given by its p99. `late` is the generator's p99, `cores` the nodes' and then the generator's, and `slowest` the two largest stages of the slowest 1% of filings. `stolen` is the processor time that the host withheld, set-up included. In an overload, `p99/usual` gives the p99 during the flood and the time to usual waits after it: for the flood, emergencies, emergencies in the flood's Go client, the provider's other operators, and rivals.

## The first series, at 1b4735df

The plan was one short run of each row, to see which deserved long ones. The host starved the first four.

```
peak: seed 14107 15s VOID late 130; p50 3130 p99 inf query inf report inf; max inf failed 66976; cores 9.7+3.5 MB 449 slowest admission 1638,pool_behind 764; events 1022; stolen 443s in 54s
zone: seed 3243 15s VOID late 22.5; p50 199 p99 941 query 3200 report 689; max 7339 failed 0; cores 10.8+3.4 MB 465 slowest book 418,admission 279; events 1672; stolen 526s in 54s
failover: seed 18329 15s VOID late 10.1; p50 87.6 p99 365 query 167 report 175; max 506 failed 0; cores 11+3.4 MB 405 slowest leader 116,book 101; events 150; stolen 502s in 84s
frozen: seed 18498 15s VOID late 7.8; p50 83.1 p99 369 query 244 report 264; max 459 failed 0; cores 10.3+3.5 MB 407 slowest leader 283,disk 41; events 83.9; stolen 305s in 102s
frozen-node: seed 7461 18s late 1.2; p50 51.3 p99 393 query 58.9 report 58.7; max 744 failed 0; cores 11.6+3.4 MB 428 slowest book 125,leader 92; events 1328; stolen 46s in 47s
restart: seed 4028 20s late 1.2; p50 51.7 p99 246 query 157 report 164; max 1039 failed 0; cores 12.8+3.6 MB 478 slowest leader 318,book 54; empty disk to voting 2131; restart to serving 2089; events 51.3; stolen 1s in 49s
go-2: seed 29962 32s late 0.7; p50 49.3 p99 110 query 89.9 report 92.4; max 182 failed 0; cores 1.9+1.4 MB 710 slowest admission 191,leader 39; capacity 4448 goodput 91.4%; p99/usual inf/1250 160/500 150/250 111/500 83.9/0; stolen 0s in 50s
plain-5: seed 30785 32s late 0.9; p50 54.6 p99 142 query 117 report 110; max 268 failed 0; cores 2.2+2.2 MB 1138 slowest admission 1993,book 5; capacity 4683 goodput 79.9%; p99/usual inf/10750 169/250 170/500 92.4/0; stolen 0s in 52s
go-5: seed 13302 32s late 1.1; p50 49.9 p99 130 query 100 report 101; max 211 failed 0; cores 2.1+2.4 MB 760 slowest admission 204,leader 40; capacity 4102 goodput 94.1%; p99/usual inf/1750 153/1750 148/0 123/0 86.3/0; stolen 1s in 52s
storm: seed 11924 12s VOID late 5; p50 260 p99 5937 query 1432 report 869; max 10573 failed 0; cores 19.1+5.4 MB 636 slowest admission 1287,book 133; weather hold 8618; events 546; hold 11993; others 69.6/1483/1455; stolen 16s in 52s
contested: seed 802 8s VOID late 5.5; p50 145 p99 463 query 311 report 324; max 7923 failed 0; cores 20.1+5.6 MB 583 slowest admission 862,book 51; contested 4131; events 254; stolen 2s in 38s
rolling: seed 28267 50s late 2; p50 53.1 p99 110 query 55.3 report 64.1; max 186 failed 0; cores 13.9+3.9 MB 472 slowest leader 48,disk 23; events 47; stop to ready 4511; stolen 58s in 86s
shift: seed 22997 20s late 1.2; p50 51.5 p99 63.6 query 41.4 report 53.9; max 106 failed 0; cores 12.2+3.6 MB 438 slowest leader 33,disk 18; shift by 20m0s 338; shift by 2m0s 340; events 44.8; stolen 1s in 53s
ship: seed 10098 15s late 1.2; p50 51.6 p99 62.7 query 42.6 report 53.7; max 106 failed 0; cores 12.7+3.7 MB 407 slowest leader 32,disk 18; events 44.9; stolen 1s in 43s
sync: seed 6623 15s late 1.1; p50 57.2 p99 70.7 query 41.2 report 59.2; max 119 failed 0; cores 12.3+3.7 MB 410 slowest leader 32,disk 23; events 44.6; stolen 1s in 44s
loss: seed 9626 15s late 1.1; p50 53 p99 70 query 42.8 report 55.4; max 132 failed 0; cores 13.2+3.7 MB 409 slowest leader 36,disk 18; events 44.5; stolen 1s in 44s
f3548: seed 20922 12s late 1.8; p50 56.3 p99 166 query 64.5; max 482 failed 0; cores 17.5+4.3 MB 460; stolen 6s in 106s
fanout: seed 22692 10s late 1; p50 51.3 p99 59.7 query 40.4 report 52.5; max 107 failed 0; cores 12.1+3.9 MB 380 slowest leader 32,disk 18; watched 57.4; healthy readers 46.1; events 46.9; stolen 0s in 38s
fanout-connections: seed 9747 10s late 1.3; p50 52.2 p99 78.5 query 44.7 report 56.9; max 107 failed 0; cores 14.5+5.2 MB 397 slowest leader 34,disk 19; watched 68.2; healthy readers 87.1; events 79.5; stolen 2s in 38s
```

The peak's three long runs are in [a sibling's basis](a-siblings-basis.md).
