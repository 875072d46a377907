# Letting InterUSS's suite judge a provider

## The problem

InterUSS's qualifier tests a provider by acting as its user, through a flight-planning interface. Airpact answered 404 there, so the suite had judged it only as a DSS. Nodes also answered 404 to other USSs' notifications, and to three calls that InterUSS's monitors make.

## What a planned flight becomes

| Option | Evidence | |
|---|---|---|
| A native flight, through `Provider.File` | An earlier trial adapter failed `GetOpResponseDataValidationByUSS`, `ReceiveNotificationsForAwareness` and `DownUSSEqualPriorityNotPermitted`. A native flight has no subscription, and reads no neighbour's details | Not built again |
| Commands proposed straight to the registry | It would repeat the API's checks of limits, suspensions, hosts and forks, and could miss one | Not built |
| A USS inside the node, which calls the node's own F3548 API with a token | The counts below | Chosen |

So the suite judges the index's verdicts and the F3548 API. It does not exercise `Provider.File`, the book's drafts or position reports.

The planner's first write has no key. The 409 names the neighbours, whose details it then reads and validates. That costs a flight with neighbours one refused write, and saves a second way of finding them. A flight's intent id is a hash of its name, so a restart loses only the user's notifications, the list of flights to watch for them, and the memory of requests.

## What a test pool is

The suite has one token issuer and tests several providers, so any provider's token must be able to file in a rival's name. No real pool can allow that.

- A setting in `node.json` would let one administrator open a real provider by mistake.
- A field of the charter needs a gate, and an amendment could turn it on.
- The pool's id is signed by all, and can never change. A test pool's starts with `interuss-test-`, and `init charter` refuses that name. This was chosen.

Only `airpact up --flight-planning` makes one. Its providers share one issuer key, because InterUSS's mock trusts only one. The cost to other pools is five more routes, and no work in a clearance.

## The runs

`interuss/monitoring` at ed86139, on five providers of one node, on loopback, once each. The configuration was `f3548_self_contained`, with the scope SA added and without the DSS scenarios, one of which is `Report`. No check was changed. The suite's made-up host for a down USS was replaced by a closed port on loopback.

| Second USS under test | Pool | Clean | Warning | Failed |
|---|---|---|---|---|
| Airpact, first try | Default | 12 | 6 | 2 |
| Airpact | Default | 14 | 6 | 0 |
| InterUSS's mock | Default | 14 | 2 | 4 |
| InterUSS's mock | `plain_overlap` | 15 | 2 | 3 |

The supporting scenarios passed in every run. Details were given in 11 ms at the 95th percentile, on a busy machine.

- **The warnings.** In `ConflictHigherPriority` an airborne flight asks for more sky inside a higher one's, and the index lets it keep an overlap but not enlarge it. The suite counts each end time from the moment of the request, so the overlap would grow only in time, by 0.16 s in the run that we read. In `DownUSS` the down manager's intent still blocks. Both are promises, and stay.
- **The failures** are all charged to the mock, which reports any 409 as `Failed`. It meets the same two refusals. It also declares no priority, so it cannot go over Airpact's flight, nor over its own without `plain_overlap`.
- **Less was tested than the counts suggest.** The planner declines off-nominal states, which the suite allows, so all four runs of `ConflictEqualPriorityNotPermitted` end before their last case.

## Wrong guesses

- We took it that the DSS refuses a start 32 days ahead. The index applies its 31 days only to native plans, so the first try cleared that flight and failed `FlightIntentValidation` twice. The standard puts the limit on the USS, and the planner now has it.
- A notification's body is never believed, so it seemed safe to take one from anybody. The suite demands 403 for any caller but the manager.
- Nodes notify under names that start with `airpact:`, which the API refused as subjects. The planner would never have heard of a native flight. The two routes for notifications now take such names, and no other route does.

## Left open

The planner does not retry a notification that it sends. It remembers requests only at the node that answered, so send a suite's calls for one provider to one node.
