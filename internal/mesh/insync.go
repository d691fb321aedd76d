package mesh

// InSync reports whether the node was ready at the protocol's last step. Unlike Status, it never takes a lock.
func (m *Mesh) InSync() bool { return m.status.Load().Ready }
