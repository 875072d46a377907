// Package wire holds the standard's commands and records, as the log and snapshots store them.
package wire

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size standard.proto
