# What real software expects of the standard's API, of tokens and of HTTP

Each of these came from the standard's definition, from the changes to InterUSS's DSS up to 650858a3, or from an RFC. None needed a measurement. InterUSS's suites were not run again.

## The standard's API

**Down.** The definition gives 412 to a manager that is Down and writes Accepted or Activated, or deletes an intent. The plain rule would have let any provider ground a rival, since each issues its own arbiters' tokens and the mark had cost its target nothing until now. So a mark binds only if it came through the manager's own provider, or through one that acts for an authority, which can close the sky anyway. The intents of a Down manager go on blocking.

**A first state.** InterUSS now takes any. Activated passes the same two tests as Accepted, so it is taken. An off-nominal one is not: it needs no key and becomes a hazard, and its only bound is the plan that was last cleared.

**Scopes.** A token for constraints could list intents by subscribing to them. That is refused. InterUSS also refuses the reverse, a flier's token that asks for news of constraints, and that was not followed. Every flier is shown the constraints that block it in a 409, so it would hide nothing. It would take warnings from fliers that have them today, and InterUSS's suites at 0361389 subscribe that way.

**413.** Every outline that is too large gets it, including those past the geometry's own limits, which the first draft missed. A subscription's write keeps 400, since the definition gives it no 413.

**Who manages a native flight.** A USS must refuse news from anyone but the manager on its records. A node with client credentials has one subject, and showed five managers, so a careful USS heard of no change.

| Option | Result |
|---|---|
| A client at the authorisation server for each rival's name | Nobody would issue one provider the identity of another |
| Name each provider's sender in the charter | Right at every node, but each change of client needs a majority, and it is wrong until that is done |
| Show the client's id as the manager | Wrong where the server names an account, as Keycloak does |
| **Show the subject of the node's own token** | Chosen. The node asks for a token as it starts, and shows the client's id until it has one |

A rival's node cannot know that subject, so a USS that read there and was notified at home still saw two names. So the first option was added for that case alone: rivals go by the charter's `senders`, and a provider's own nodes by their token. The field is left out when it is empty, so earlier charters keep their bytes. Until the amendment is signed the names still differ, which stays a known issue. A command by which a node publishes its subject would need no majority, but it needs replicated state and a rule for siblings that disagree, and was not built.

## Keys and tokens

**A key in the charter.** The first thought was a rule in `Validate`. That would need an edition, so that old logs replay, and it would put a parser that changes with Go into a verdict. It would also come too late for a private key, which reaches every rival with the command. So each tool that makes, shows, signs or sends an amendment checks it, as does the node before it proposes. Only new keys are checked, or one old bad key would hold up the removal of a provider. `pem.Decode` skips text round a block, so the check also refuses anything beside the one key.

**ID tokens.** Demanding RFC 9068's `typ: at+jwt` would be exact, and would shut out most issuers. So a token is refused if its header or its claims show another kind. An ID token with no such mark cannot be told from an access token, and only an audience that is no client's id keeps it out. `airpact login --id-token` serves issuers whose access tokens are opaque, so a provider can still ask for ID tokens, with `id_tokens`.

**Keys of a silent issuer** stand for a day. Without a bound, whoever cuts a node off from its issuer keeps a stolen key good. An hour would turn an outage of the key server into one of flying.

**A node that has just started** cannot tell how late it is. Two scripts that write as soon as a pool is up got 503 for a good token, so the request now waits for the pool's time and is judged again. Its test then failed in 5 of 200 runs with a 401: the time was read twice, and a doubt that ended in between made the first verdict look sure. It is now read once.

## HTTP

**Idle connections** stay for 65 minutes, past Google's 600 s and Envoy's hour. The bound on open connections already replaces idle ones, so the timeout protected nothing.

**A half-closed connection** sends the same FIN as a closed one. A write with a basis is now served, since its basis dates it. A plain write still gets 400, and nothing changes. One could write an interim answer and see whether it is acknowledged or reset. But a TCP proxy may pass on its client's close as a half close and acknowledge what follows, and a proxy is what delays a try. The late try would then land, which is worse than a refusal that says what to do.

**Late copies of other calls.** Issuing a credential, and the settings of operators, logins and terms, could demand a basis. The manual has them as single plain requests, so each such program would get 425 and stop. The Go client and the command line already send a basis, and any program may. A late copy of an issue makes a credential whose secret goes only to the proxy, which has just carried the provider's own token, and `credentials list` shows it. So the demand was not made: it would protect only the programs that it breaks.

**Raw system calls** now tell the race detector which bytes they read and fill. Using the plain connection in such builds was simpler, but would have left the raw code itself unchecked.
