package shipping

// This file describes the objects that a node ships. Sizes are in bytes.
//
// Shipped object. Its name is PROVIDER-TAG/BOOK/NODE-RUN/NUMBER-POSITION-REACH.KIND.
//
//   - TAG: 8 hex digits, from the provider's secret and the pool's name.
//   - BOOK: 12 hex digits, from g1i, the book's cuts and its latest restore.
//   - RUN: 10 random characters, which change when the node starts or has missed writes.
//   - NUMBER: 10 digits, which count a run's moments from 0.
//   - POSITION: How much of the book's log the node had applied. It orders different runs.
//   - REACH: A time, as in 20270108T192400.251Z, before which the moment has all that was acknowledged.
//   - KIND: whole for every record, or changes for the writes since the number before. Number 0 has an opening too,
//     with the writes since the run began and all z records.
//
// It holds a header, the pool version (4), an age file, and an HMAC-SHA256 (32). The HMAC's key comes from the
// provider's secret. It covers the name from BOOK on, a newline, and all the bytes before it. The age file holds
// steps 4 to 6 of a book's transaction, which also write the z records.
