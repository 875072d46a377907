// Package node wires one node together from its folder: the mesh, the index and
// the book with their replicas, the provider, the feed and the HTTP API.
package node
