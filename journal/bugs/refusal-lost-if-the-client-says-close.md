# A refusal was lost if the client said `Connection: close`

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A client that was refused while it still sent a filing of 40 kB got a broken pipe, and no status.

**Cause.** A short body was skipped only on a connection that is kept. Closing with it unread reset the connection.

**Fix.** Such a connection lingers, as one with a long answer does.

**Cost.** It stays open until the client closes, or for 20 s.

**Test.** `web.TestAClientThatSaysCloseMayFinishSendingAfterItIsRefused`.
