package access

// This file honours a change of an operator that a node of 89deb96 took while the book waited for a restore.
// The restore's last step makes it again, on the backup's record. Delete this once no such node is supported.

import (
	"encoding/json"
	"errors"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
)

// earlyChangePrefix and an operator's name hold a client.OperatorChange, with every setting that has been given.
const earlyChangePrefix = SettingsPrefix + "e"

// changed returns an operator's settings after a change.
func changed(set client.OperatorSettings, change client.OperatorChange) client.OperatorSettings {
	text, _ := json.Marshal(change) // It holds only the numbers and flags that are given.
	_ = json.Unmarshal(text, &set)  // Both types give a setting the same name.
	return set
}

// makeEarlyChanges returns the transaction that makes them all. They stay, in case the book is filled again.
func (g *Gate) makeEarlyChanges() (txn book.Txn, err error) {
	scanErr := g.book.Scan(book.Prefix(earlyChangePrefix), func(key string, value []byte) bool {
		key = operatorPrefix + strings.TrimPrefix(key, earlyChangePrefix)
		var change client.OperatorChange
		var record operatorRecord
		stored, found, getErr := g.book.Get(key)
		if err = errors.Join(getErr, json.Unmarshal(value, &change)); err == nil && found {
			err = json.Unmarshal(stored, &record)
		}
		record.OperatorSettings = changed(record.OperatorSettings, change)
		if change.Suspended != nil { // Otherwise a later suspension in a node's folder must still count: see aside.go.
			record.Revision = max(record.Revision, g.index.Seq()) + 1
		}
		value, _ = json.Marshal(record) // It holds only numbers and flags.
		txn.Conditions, txn.Puts = append(txn.Conditions, book.Unchanged(key, stored)), append(txn.Puts, book.Put{Key: key, Value: value})
		return err == nil
	})
	return txn, errors.Join(err, scanErr)
}
