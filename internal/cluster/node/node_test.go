package node

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clusterversion"

	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/platform/concurrency"
)

func TestDataDirectoryBelongsToOneNode(t *testing.T) {
	config := Config{Role: RoleStore, AdvertiseAddress: "10.0.0.4:7410", DataDirectory: filepath.Join(t.TempDir(), "data")}
	openWith := func(change func(*Config)) (Config, error) {
		changed := config
		change(&changed)
		lock, err := openDataDirectory(&changed)
		if err == nil {
			lock.Close()
		}
		return changed, err
	}
	first := config
	lock, err := openDataDirectory(&first)
	require.NoError(t, err)
	require.Equal(t, "store-10.0.0.4-7410", first.Name)
	_, err = openWith(func(*Config) {})
	require.ErrorContains(t, err, "in use")
	require.NoError(t, lock.Close())

	moved, err := openWith(func(config *Config) { config.AdvertiseAddress = "10.0.0.5:7410" })
	require.NoError(t, err)
	require.Equal(t, first.Name, moved.Name)
	_, err = openWith(func(config *Config) { config.Role = RoleMeta })
	require.ErrorContains(t, err, "belongs to the store node")
	_, err = openWith(func(config *Config) { config.Name = "other" })
	require.ErrorContains(t, err, "belongs to the store node")

	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, stampFileName), []byte(`{"format_version": 99}`), 0o600))
	_, err = openWith(func(*Config) {})
	require.ErrorContains(t, err, "run a newer rangefill")
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, stampFileName), []byte(`{"format_version": 1, "role": "store"}`), 0o600))
	_, err = openWith(func(*Config) {})
	require.ErrorContains(t, err, "has format_version=1")
}

func TestOpenedDirectoryExcludesBinariesWithoutKeyDigest(t *testing.T) {
	config := Config{Role: RoleMeta, DataDirectory: t.TempDir()}
	path := filepath.Join(config.DataDirectory, stampFileName)
	require.NoError(t, writeStamp(path, stamp{FormatVersion: clusterversion.Oldest - 1, Role: RoleMeta}))
	require.NoError(t, checkStamp(&config))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	var converted stamp
	require.NoError(t, json.Unmarshal(contents, &converted))
	require.Equal(t, stamp{FormatVersion: clusterversion.Current, Role: RoleMeta, AdoptedVersion: clusterversion.Current}, converted)
}

func TestInvalidConfigNamesTheFlag(t *testing.T) {
	for flag, config := range map[string]Config{
		"--listen":    {ListenAddress: "7410"},
		"--advertise": {ListenAddress: "0.0.0.0:7410"},
		"--name":      {ListenAddress: "127.0.0.1:7410", Name: "../x"},
		"--join":      {ListenAddress: "127.0.0.1:7410"},
	} {
		require.ErrorContains(t, config.applyDefaults(), flag)
	}
}

func TestPlainHTTPAcceptsAPasswordOnlyFromLoopback(t *testing.T) {
	environment := &Environment{RootPassword: "secret", Mux: http.NewServeMux()}
	environment.Mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	for _, test := range []struct {
		remoteAddress, path, password string
		expectedStatus                int
	}{
		{"127.0.0.1:9", "/metrics", "secret", http.StatusOK},
		{"127.0.0.1:9", "/metrics", "", http.StatusUnauthorized},
		{"192.0.2.1:9", "/metrics", "secret", http.StatusTemporaryRedirect},
		{"192.0.2.1:9", HealthPath, "", http.StatusServiceUnavailable},
	} {
		request, recorder := httptest.NewRequest(http.MethodGet, test.path, nil), httptest.NewRecorder()
		request.RemoteAddr = test.remoteAddress
		request.SetBasicAuth(RootUser, test.password)
		environment.serveHTTP(recorder, request)
		require.Equal(t, test.expectedStatus, recorder.Code, "%+v", test)
	}
}

func TestRecordOutlivesLiveness(t *testing.T) {
	store := metakvtest.NewMemory(concurrency.System)
	listRecords := func() []Record {
		records, err := ListRecords(t.Context(), store)
		require.NoError(t, err)
		return records
	}
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		maintainRegistration(ctx, store, Record{Name: "worker-1", Role: RoleWorker}, func() {})
	}()
	for len(listRecords()) == 0 {
		time.Sleep(time.Millisecond)
	}
	require.Equal(t, []Record{{Name: "worker-1", Role: RoleWorker, IsAlive: true}}, listRecords())
	cancel()
	<-stopped
	require.Equal(t, []Record{{Name: "worker-1", Role: RoleWorker, IsStopped: true}}, listRecords())
	require.NoError(t, RemoveRecord(t.Context(), store, "worker-1"))
	require.Empty(t, listRecords())
}
