package mesh

// This file carries a notice to nodes whose keys are not accepted. It travels in the
// certificate, as the subject's key id, which a dialler sees before it is turned away.

// Notice is what a node showed at the address of one of Provider's. Nothing vouches for it.
type Notice struct {
	Provider string
	Text     []byte
}

// Notices yields those of nodes that lacked the key that was expected of them.
// One that nobody is waiting for is dropped, and the next dial finds it again.
func (m *Mesh) Notices() <-chan Notice { return m.notices }

func (l *link) passOn(text []byte) {
	select {
	case l.mesh.notices <- Notice{l.peer.Provider, text}:
	default:
	}
}
