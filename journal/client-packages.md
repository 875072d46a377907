# Clients in three languages

## Leaving a frozen node

A frozen node cost every drone a gap of 7 s, since a try waited 6 s, and after a second the node was tried again. Only the last option was built.

| Option | Why not |
|---|---|
| A timeout of under a second | A node may rightly take 5 s. In an election or an overload, every call would be sent to every node and abandoned there |
| Send a second try beside the first | It doubles the load just when the pool is slow, and the two tries fence each other |
| Leave when `/healthz` takes over 500 ms | On a slow link, no call would ever finish |
| **Leave when `/healthz` is silent and another node's answers** | |

All calls to a node share one probe, and any answer counts as one, so a busy client sends none. Each client has the same two tests on simulated time. For freezes at about 30 moments, with a round trip of 30 ms, three calls in a row or a stream's next flag come within a second. And 100 calls that take 4 s are each sent once, at round trips of up to 1.5 s.

A stream that is quiet needs four probes a second. That is cheap for one dispatcher's flags, and would be 40,000 a second for 10,000 subscribers, so a stream of an area keeps its 12 s. The Go client also waits when it issues a credential, since a repeat issues another.

## Bursts

At first neither package limited its calls, so that a probe would never wait. A review then filed a day's flights in one `gather`. The client fell behind its own connections, each try ran out its 6 s, and each was sent again. These are single runs against a real pool, on a busy machine:

| Filings at once | Limit | Requests | Unknown outcomes | Took |
|---|---|---|---|---|
| Python, 2,000 | None | 7,866 | 1,055 | 42 s, and 37 s of CPU |
| | 64 | 2,064 | 0 | 12 s, and 8.8 s of CPU |
| | **32** | 2,032 | 0 | 9 s, and 6.5 s of CPU |
| TypeScript, 5,000 | None | 18,128 | 0 | 22 s |
| | **128** | 5,128 | 0 | 8 s |

The limit is on calls and not on connections, so a probe still never waits, and waiting uses none of a try's 6 s. Calls for drones in the air have places of their own. The cost is that one Python client makes at most 320 filings a second if each takes 100 ms.

## Python's two forms

| Option | Why not |
|---|---|
| Generate the plain form from the async one | A blocked read cannot be interrupted, so it could not leave a frozen node |
| A core with no I/O, and two drivers | The probes are concurrent, so the hard part would be written twice |
| **The plain client runs the async one on a thread** | |

It costs a hop between threads for each call, and a client does not survive a fork. It says so if it is used after one.

## Types

TypeScript's come from openapi-typescript. The usual generator for Python, datamodel-code-generator, could not be installed here, so quicktype writes Pydantic models. Given one schema at a time, it made a circle class for each, with names such as `TentacledCircle`. One source with titles cured that. With `nice-property-names` off it dropped the underscores from names, which mypy caught.

Python's enumerations are plain text. Pydantic checks as it runs, so a new reason for a flag would otherwise have ended the stream that carried it. Unknown members are kept, so a misspelt one reaches the node and is refused by name, where Pydantic's default would drop a `prioirty` in silence. Both packages refuse NaN, which JSON libraries write as `null`, and the node reads as "not given".

## One suite

`TestClients` has each scenario once, in Go. A driver of about 50 lines in each language turns a line of JSON into a call. Proxies lose an answer, hold a try, or kill or freeze the very node that a request has reached, so no scenario depends on timing.

The scenario for bulk reports at first counted on a colleague's activation to make a node turn two reports away. It still passed with the clients' second round removed, so its proxy now turns them away itself.
