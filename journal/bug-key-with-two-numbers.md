# A key that began with two numbers never wrote

**Found by.** Independent testing of 89deb96.

**How it showed.** With `airpact:17:4711:RANDOM`, a new import got 412, and a new restriction 504.

**Cause.** A node's own keys have that form, so the client's numbers were taken for bases.

**Fix.** A node pads both numbers with zeros to 19 digits, and from pool version 5 takes no other form for its own. A checksum was weighed and not built: a sibling on 89deb96 would take it for a part of the name, and could apply the call twice. That release reads padded numbers rightly.

**Cost.** A key is longer, and the padded form is reserved. A key that 89deb96 dated, and that is sent again after the gate, counts as a new call.

**Test.** `api.TestAClientsKeyMayBeginWithTwoNumbers`, at both versions.
