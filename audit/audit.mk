# The audit of audit/README.md. Its options go in AUDIT, as in `make audit AUDIT="--duration 3m --seed 7"`.
.PHONY: audit audit-lint audit-program audit-test

audit-program:
	CGO_ENABLED=0 go build -C audit -o $(abspath target/audit/audit) .

audit: packages build audit-program
	rm -rf target/audit/run
	FERRY_ETCD=$(abspath $(ETCD)) target/audit/audit local $(AUDIT)

audit-lint:
	test -z "$$(gofmt -l audit tools/promises)"
	-go mod download -C audit
	go vet -C audit ./...
	go vet -C tools/promises/rig/edge .
	@# This compiles the tests and runs none.
	go test -C audit -run '^$$' ./... > /dev/null
	go test -C tools/promises/rig/edge -run '^$$' . > /dev/null

audit-test:
	go test -C audit -parallel 8 ./...
	go test -C tools/promises/rig/edge .
