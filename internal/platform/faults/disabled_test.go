//go:build !faultinject

package faults

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultBuildServesNoControlEndpoint(t *testing.T) {
	mux := http.NewServeMux()
	RegisterHandlers(mux)
	for _, path := range []string{StatePath, TriggersPath, PointsPath, PowerLossPath} {
		_, pattern := mux.Handler(httptest.NewRequest(http.MethodPut, path, nil))
		require.Empty(t, pattern)
	}
	require.NoError(t, Reach(context.Background(), "any.point"))
}

func TestDefaultBuildCompilesNoInjectionCode(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", "{{.GoFiles}}", ".").Output()
	require.NoError(t, err)
	require.Equal(t, "[disabled.go protocol.go safeguard.go]\n", string(output))
}
