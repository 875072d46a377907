# A reference that a newcomer can act on

## The problem

Sixteen pages of the reference describe the API. They had grown to 31,300 words, because each fix added a clause. An engineer who tried the product from the manual could not turn several of those sentences into an action, such as "While the flight's plan holds a place, the place blocks nothing more".

## Options

| Option | Result |
|---|---|
| Tighten the sentences | Not tried again. That is how the riddles were made |
| Drop whole pages | Rejected, since each page serves a job, and about 70 anchors are linked from elsewhere |
| Write each page afresh from its reader's job | Chosen: about 12,600 words |

## What stayed, and where the rest went

A sentence stayed if a program or a drone's safety relies on it, or if it says what to do about a refusal. The two formats that a client must reproduce to the byte also stayed: the compact encoding, and signing with a pass.

- Limits and the meanings of fields went to the OpenAPI file.
- Why a mission's commands reserve what they do went to [route-containment](route-containment.md#what-each-command-reserves), and the quality of detours to [detours](detours.md#how-good-they-are).
- Tuning that no caller should depend on went to [overload](overload.md), [late-requests](late-requests.md), [leaving-a-node](leaving-a-node.md) and [operator-limits](operator-limits.md).
- Other corner cases were dropped, and are left to the code and its tests. The old pages are in the history, at 1b4735df.

The cost is that the manual no longer predicts every verdict. For instance, it says that a jump gets a `doubt`, and not how far a jump is.

## What running the examples found

The old page said that a new stream "starts with" its flights' news, "and then sends its cursor". The first draft made that "before its first cursor", which a real stream showed to be wrong: a cursor comes first, then the news, and then a second cursor. A client that followed either text could have taken a flagged flight as clear. The old page also left out that a shifted flight gets such an event.
