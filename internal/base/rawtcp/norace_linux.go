//go:build !race

package rawtcp

func filled([]byte) {}
func sent([]byte)   {}
