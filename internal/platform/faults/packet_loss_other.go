//go:build faultinject && !linux

package faults

import "log/slog"

func dropPackets(state *stateVersion) {
	slog.Warn("packet loss requires Linux socket filters", "addresses", state.PacketLossAddresses)
}
