package sqlexec

// A session borrows the cache for its text statements during one command. Idle connections thus hold no plans, a new one
// plans nothing that the gateway knows, and no plan or syntax tree has two users at once. See journal/overload.md.

import (
	"cmp"
	"container/list"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
)

// cacheOverheadBytes covers the closed connection that the plans of an idle cache can keep reachable.
const cacheOverheadBytes = 32 << 10

// cacheKey is equal for sessions that may use the same plans. getPlan checks the grants and the schema version.
type cacheKey struct {
	client              sql.Client
	database, variables string
}

type templateCache struct {
	planCache
	key cacheKey
}

func (cache *templateCache) estimateBytes() int64 {
	return cache.memory.GetUsedBytes() + int64(len(cache.key.variables)) + cacheOverheadBytes
}

// templatePool holds the caches that no session has borrowed.
type templatePool struct {
	mutex sync.Mutex
	// idle holds *templateCache values. It and each slice of idleByKey end with the most recently used one.
	idle      list.List
	idleByKey map[cacheKey][]*list.Element
	idleBytes int64
}

// takeCache returns nil if no cache of key is idle.
func (pool *templatePool) takeCache(key cacheKey) *templateCache {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if idleCount := len(pool.idleByKey[key]); idleCount > 0 {
		return pool.removeCache(key, idleCount-1)
	}
	return nil
}

// removeCache requires mutex.
func (pool *templatePool) removeCache(key cacheKey, index int) *templateCache {
	elements := pool.idleByKey[key]
	cache := pool.idle.Remove(elements[index]).(*templateCache)
	pool.idleBytes -= cache.estimateBytes()
	if pool.idleByKey[key] = slices.Delete(elements, index, index+1); len(elements) == 1 {
		delete(pool.idleByKey, key)
	}
	return cache
}

func (pool *templatePool) returnCache(cache *templateCache, maxIdleBytes int64) {
	pool.mutex.Lock()
	if pool.idleByKey == nil {
		pool.idleByKey = map[cacheKey][]*list.Element{}
	}
	pool.idleByKey[cache.key] = append(pool.idleByKey[cache.key], pool.idle.PushBack(cache))
	pool.idleBytes += cache.estimateBytes()
	pool.mutex.Unlock()
	pool.evictCaches(maxIdleBytes)
}

// evictCaches keeps the most recently used caches, up to maxIdleBytes.
func (pool *templatePool) evictCaches(maxIdleBytes int64) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for pool.idleBytes > maxIdleBytes {
		pool.removeCache(pool.idle.Front().Value.(*templateCache).key, 0).memory.ReleaseAll()
	}
}

func (session *Session) borrowTemplates() *planCache {
	if session.borrowedCache == nil {
		key := cacheKey{session.Client(), session.GetCurrentDatabase(), session.encodePlanVariables()}
		if session.borrowedCache = session.executor.templates.takeCache(key); session.borrowedCache == nil {
			session.borrowedCache = &templateCache{key: key}
		}
		session.borrowedCache.attachSession(session)
	}
	return &session.borrowedCache.planCache
}

// ReleaseTemplates lets other sessions use the statements that Parse has returned, which the caller must not execute afterwards.
func (session *Session) ReleaseTemplates() {
	if cache := session.borrowedCache; cache != nil {
		session.borrowedCache, session.lastTemplate, session.lastText = nil, nil, ""
		session.executor.templates.returnCache(cache, cmp.Or(session.executor.CacheMemory.LimitBytes, math.MaxInt64)/2)
	}
}

// encodePlanVariables returns the assigned variables on which a plan may depend.
func (session *Session) encodePlanVariables() string {
	if session.settings.planVariables == "" {
		variables := maps.Clone(session.assignedVariables)
		delete(variables, sql.AutoCommitSessionVar)
		// The verb sorts the keys and quotes the strings.
		session.settings.planVariables = fmt.Sprintf("%#v", variables)
	}
	return session.settings.planVariables
}
