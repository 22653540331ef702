# The audit of audit/README.md. Its options go in AUDIT, as in `make audit AUDIT="--duration 3m --seed 7"`.
.PHONY: audit audit-program audit-test

audit-program:
	CGO_ENABLED=0 go build -C audit -o $(abspath target/audit/audit) .

audit: packages build audit-program
	rm -rf target/audit/run
	FERRY_ETCD=$(abspath $(ETCD)) target/audit/audit local $(AUDIT)

audit-test:
	test -z "$$(gofmt -l audit tools/promises)"
	-go mod download -C audit
	go vet -C audit ./...
	go test -C audit -parallel 8 ./...
	go vet -C tools/promises/rig/edge .
	go test -C tools/promises/rig/edge .
