package records

// This file describes a book's commands, keys, snapshots and backups. Sizes are in bytes.
//
// Book command. The format (1) and a kind (1), then varints and varint-prefixed strings.
//
//   - 1, transaction: Steps, each a code, a key and a value. Conditions: 1 absent, 2 present, 3 equals. Writes: 4
//     delete range, 5 delete, 6 put, 7 put if absent.
//   - 2, roster: Version, round trip in nanoseconds, then for each party its id, node count, and each node's name
//     and key.
//   - 3, gate: A pool version (4), big-endian.
//
// From format 2, each transaction's writes enter the book's hash, which siblings compare at checkpoints. A key has
// 1 to 1,024 bytes and does not start with 0xff. A value has at most 4 MiB.
//
// Stamps. These fence late writes to the book, and their numbers are big-endian.
//
//   - q1h and a nonce: JSON: a filing that is under way, with its operator and what it asks for. With flights, it
//     is room that a node has set aside for many filings.
//   - q1r: JSON: the last such hold that was released, and the pool's position then.
//   - q1s: JSON: the last such holds whose filings were added to their operators' counts under u1, or a random name
//     for the write that added them.
//   - s, the byte 1 and an operator; s and the byte 2: The mark of when one of its areas was last taken away; that
//     of the last restore. Each is the index's cursor (8) and history (8), a random name (8), and whether the area
//     expired (1). A restore brings back neither.
//   - v1s and one of 16,384 numbers (2), from the SHA-256 of a subscription's key: A count of writes (8), the
//     highest basis among dropped stamps (8), and the latest eight stamps: part of that hash (8), a basis (8), and
//     whether it was ever deleted (1). A named call leaves a stamp under its own name too.
//   - v1p and an operator's name, or # and the id of a credential that the book had lost, or ! for a restore, or
//     from pool version 5 * for ended logins: A nonce, from a revocation until its flights have new passes and end
//     secrets.
//   - v1r and the same: The latest such nonce, for good. The lower half of each new seal is a masked hash of it,
//     and the upper half is random.
//   - v1l: Before pool version 5, a nonce, from the end of a login until each operator with flights has a v1p.
//   - v1t: From pool version 5, JSON: the cursor up to which F3548 subscribers have been told, and an earlier one
//     for each of up to 64 base URLs, and the latest 256 withdrawals after the earliest.
//   - v1u, r or s, an id and a position (8): From pool version 6, JSON: what an F3548 manager was told of a
//     reference or a subscription, until that is certified or its loss has been posted.
//   - v1b, v1d, v1f, v1q: What an earlier release noted for its restores. Nothing reads these.
//   - v1w and a nonce: JSON: the seals and end hashes that one batch of new seals took away, until that is
//     certified.
//   - v1o and an operator's name: Its latest revocation: a nonce (16), and a basis (8) that the next issue adds.
//
// The provider's own records. Each value is JSON.
//
//   - g1s: The agreed settings: an HMAC that checks the secret, the SHA-256 of each built-in credential, those of
//     the ones that were replaced, and stamp, the position of the latest rotation.
//   - g1n and a node's name: The settings and retention that the node was started with.
//   - g1c and the name of a cut: true, once the credentials that the cut left are unconfirmed.
//   - g1u: From pool version 6, true while F3548 subjects wait to be confirmed.
//   - g1i: A random name of the book, once a node has shipped it.
//   - g1b: The book's stage: waiting, filling, unused, or none once it is in use. After a restore it also has the
//     digest of the backup, and the counts.
//   - g1e and an operator's name: The settings that a node of 89deb96 took while the book waited for a restore.
//   - h1 and an id: From pool version 6, a ground stop: its period, its reason, and its area in binary.
//   - o1 and an operator's name: Its limits, whether it is suspended, and a revision that rises with each write.
//   - u1 and an operator's name: How much it has lately filed, when that was counted, and under what limit.
//   - c1 and a credential's id: Its rights, and unconfirmed if it came from a backup or the book was cut. Empty
//     once it is revoked.
//   - l1: The settings for logins, as in /v1/logins.
//   - k1p, a five-minute slot (4), a flight's id and a digest (8): A piece of a track, from pool version 6.
//     tracks/piece.go has its layout.
//   - k1w, an end and a start in milliseconds: Nothing. A node heard all reports of that time, and their pieces are
//     in the book.
//   - k1h, an hour's start and an operator: Microseconds activated, nonconforming, contingent and unknown, as
//     varints. k1a has the hours that are added up.
//   - k1o, an end and a start: Nothing. From pool version 7, the pool's log stood still in that time.
//   - k1l, a start and an end: Nothing. The book has lost the flights of that time.
//   - w1a: The hosts for webhooks, and unconfirmed if they came from a backup.
//   - w1h, an operator's name, a NUL and an id: A webhook: its URL, which credential put it, and when. From pool
//     version 5, a login's has hashes of its user and of the settings, and its role.
//   - w1p and the same: Its progress: the sequences that are reserved, when its receiver was last up to date, its
//     backlog and its last failure. From pool version 5, the one with an empty id has the highest sequence of the
//     operator's deleted webhooks.
//   - e1, a kind, a NUL and a name: A backup, restore, rotation or new node.
//
// Routes. From pool version 6, a flight's draft and kept record may end in a NUL and the routes that its request
// offered, as JSON compressed with zstd.
//
// Steps. Records under f1s hold timelines: a line of JSON, and then any plan, packed. From pool version 5, a step
// that gives back has cuts in place of its plan: runs of volumes, and how much later they start and sooner they end
// than at the step before. From that version too, f1w and a cursor of the index hold a later cursor: some node has
// saved every step between the two.
//
// Notes. Records under f1n expire by themselves. From pool version 6, two hold a shift for the retention period:
// the flights that it chose or its answer, and the try that has it. For an hour they hold a standard intent that
// its provider cancels. Until an hour after its flight's end, one holds a custodian's majority declaration. For the
// retention period they hold the id of each closed flight whose record was lost, which the index keeps for a
// provider's last 65,536. From pool version 7, one holds the last majority answer about a pad, and does not expire.
//
// Book snapshot. It names Pebble's tables, in Pebble's format FormatValueSeparation. Its body is a checked stream
// of JSON: the roster, the list of tables, Pebble's other files under manifest, and a Pebble batch, undo, that
// takes back what reached the tables after the snapshot's entry.
//
// Book backup. A checked stream of records in key order: key length (2), value length (4), key, value. The first
// has an empty key, and holds the pool and provider. An earlier release's snapshot has the same form, with the
// roster in that record.
//
// A backup ends with the index's entries for the provider's flights, each under z1 and its id. Then come the steps and tracks' records
// that the book had yet to get, each under z2 and its key. z3 holds how many successions the index has noted, if
// any. Each of the provider's restrictions and raw reservations has its token and cursor in JSON, under z4 and its
// id. z5 has the index's place, the provider's terms, and the time up to which the backup reaches. All of those are
// known to be committed. If the log went further, z6 and the same keys list the index at its end, which only a
// restore into a successor reads. A backup is not encrypted.
//
// A restore empties the book, apart from its e1, f1s and g1 records. It then writes the backup's records through
// the log. It leaves out the g1 records, every z record but the steps, orders for new seals, marks, and flights
// that have expired or whose ids were used again. It adds 128 to the first byte of each subscription, which makes
// that unconfirmed. A flight that has closed since is archived from its entry, with an empty record under f1z and
// its id. One whose last version the index never had gets a record under f1t.
