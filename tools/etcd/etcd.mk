# The pinned etcd, built from source. It needs Go, and no root.
ETCD := target/etcd/etcd
# The build uses a copy of this module, with one line added: see journal/bugs/log-backoff.md.
ETCD_PKG := go.etcd.io/etcd/client/pkg/v3
# And a patched copy of this one: see journal/bugs/replaced-member-votes.md.
ETCD_SERVER := go.etcd.io/etcd/server/v3
ETCD_PATCH := tools/etcd/replaced-members.patch
ETCD_MENDED = $(abspath $(dir $(ETCD)))/mended

$(ETCD): tools/etcd/go.mod tools/etcd/go.sum tools/etcd/etcd.mk $(ETCD_PATCH) $(wildcard tools/etcd/*.go)
	@command -v go >/dev/null || { echo "building etcd needs Go: see https://go.dev/doc/install" >&2; exit 1; }
	@# Go tries each download only once, so this is tried twice.
	go mod download -C tools/etcd || go mod download -C tools/etcd
	rm -rf $(ETCD_MENDED) && mkdir -p $(ETCD_MENDED)
	cp -R "$$(go list -C tools/etcd -m -f '{{.Dir}}' $(ETCD_PKG))" $(ETCD_MENDED)/pkg && chmod -R u+w $(ETCD_MENDED)
	sed -i 's/^\t\ttr.MaxIdleConnsPerHost = -1$$/&\n\t\ttr.DialContext = nil/' $(ETCD_MENDED)/pkg/transport/timeout_transport.go
	grep -q 'tr.DialContext = nil' $(ETCD_MENDED)/pkg/transport/timeout_transport.go
	cp -R "$$(go list -C tools/etcd -m -f '{{.Dir}}' $(ETCD_SERVER))" $(ETCD_MENDED)/server && chmod -R u+w $(ETCD_MENDED)
	patch --silent --fuzz=0 --strip=1 --directory=$(ETCD_MENDED)/server < $(ETCD_PATCH)
	cp tools/etcd/go.mod tools/etcd/go.sum $(ETCD_MENDED)
	go mod edit -replace $(ETCD_PKG)=$(ETCD_MENDED)/pkg -replace $(ETCD_SERVER)=$(ETCD_MENDED)/server $(ETCD_MENDED)/go.mod
	CGO_ENABLED=0 go build -C tools/etcd -modfile $(ETCD_MENDED)/go.mod -trimpath -o $(abspath $@) .
	@touch $@
