package pb

import "net"

// GetHost returns the host of the store's address. Nodes with equal hosts are on one machine.
func (store *StoreAddress) GetHost() string {
	host, _, _ := net.SplitHostPort(store.GetAddress())
	return host
}
