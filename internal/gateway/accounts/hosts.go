package accounts

import (
	"cmp"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// matchAccount returns the account of user with the most specific host pattern that matches host, or nil.
func (registry *Registry) matchAccount(user, host string) *Account {
	var matches []*Account
	for name, candidate := range *registry.byName.Load() {
		if name.User == user && (matchHost(name.Host, host) || net.ParseIP(host).IsLoopback() && matchHost(name.Host, "localhost")) {
			matches = append(matches, candidate)
		}
	}
	if len(matches) == 0 {
		return nil
	}
	return slices.MaxFunc(matches, func(left, right *Account) int {
		// Without a wildcard or a netmask, the result is -1 and converts to the maximum.
		return cmp.Or(cmp.Compare(uint(strings.IndexAny(left.Host, "%_")), uint(strings.IndexAny(right.Host, "%_"))),
			cmp.Compare(uint(parseNetwork(left.Host).Bits()), uint(parseNetwork(right.Host).Bits())), cmp.Compare(left.Host, right.Host))
	})
}

var hostWildcards = strings.NewReplacer("%", ".*", "_", ".")

func matchHost(pattern, host string) bool {
	if pattern == AnyHost {
		return true
	}
	if network := parseNetwork(pattern); network.IsValid() {
		address, err := netip.ParseAddr(host)
		return err == nil && network.Contains(address)
	}
	isMatch, _ := regexp.MatchString("(?i)^"+hostWildcards.Replace(regexp.QuoteMeta(pattern))+"$", host)
	return isMatch
}

// parseNetwork returns an invalid prefix unless pattern is ADDRESS/BITS or ADDRESS/NETMASK without host bits.
func parseNetwork(pattern string) netip.Prefix {
	address, suffix, _ := strings.Cut(pattern, "/")
	if bitCount, maskLength := net.IPMask(net.ParseIP(suffix).To4()).Size(); maskLength > 0 {
		pattern = address + "/" + strconv.Itoa(bitCount)
	}
	if network, err := netip.ParsePrefix(pattern); err == nil && network == network.Masked() {
		return network
	}
	return netip.Prefix{}
}
