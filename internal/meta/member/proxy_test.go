package member

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// Go reads the proxy variables once per process, so a child process runs the test. It opens no connection.
func TestPeerTransportIgnoresProxyVariable(t *testing.T) {
	const proxyURL = "http://proxy.invalid"
	if os.Getenv("HTTPS_PROXY") != proxyURL {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "HTTPS_PROXY="+proxyURL, "NO_PROXY=", "no_proxy=")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	_, err := New(Config{Directory: t.TempDir()})
	require.NoError(t, err)
	selectedProxy, err := http.ProxyFromEnvironment(&http.Request{URL: &makeURLs("meta-2.invalid:7000")[0]})
	require.NoError(t, err)
	require.Nil(t, selectedProxy)
}
