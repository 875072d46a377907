package index

// This file describes what the index's encodings hold in each version. Sizes are in bytes.
//
// Plan. From version 2, the index's commands, entries and snapshots hold a plan's packed form: its length (4), the
// numbers of volumes and of vertices as varints, and each volume in the compact encoding. It reads back as the same
// bits. Version 1, standard commands and subscriptions hold the binary form, whose fields have fixed widths
// (internal/rules/geo/binary.go). Hashes and the stored_mib quota always go by the binary form.
//
// Index hash. The state's hash has a sum of 1,024 numbers from each entry. They are drawn from the entry's SHA-256
// with BLAKE3, or with ChaCha8 if the entry was last written before pool version 6.
//
// Index command. A commit, close, declaration or terms may end with the 8-byte name of its call. Pool version 6
// adds the instalments of a large edition of geozones, the shift, and two fields of a flight's entry: the last
// shift that moved it, and whether its plan is whole. Version 6 also adds the command that registers a pad. The
// state gains the pads, and each provider's counts of outranking and list of lingering plans.
