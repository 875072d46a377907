// Package wire holds the messages that replicas exchange and store.
package wire

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size wire.proto

// Version is the format of messages, snapshot headers and stored state.
const Version = 2
