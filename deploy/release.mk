# The Debian package. crates/ferry/Cargo.toml lists its files.
.PHONY: deb deb-test deny
CARGO_DEB := target/tools/bin/cargo-deb
CARGO_DENY ?= target/tools/bin/cargo-deny
GENERATED := target/generated

deb: build $(CARGO_DEB)
	rm -rf $(GENERATED) target/debian
	target/release/ferry manual $(GENERATED)/man
	for shell in bash fish zsh; do target/release/ferry completions $$shell > $(GENERATED)/ferry.$$shell || exit; done
	$(CARGO_DEB) --package ferry --no-build --locked --dbgsym

# Follows docs/runbook.md on containers that have the package, with Ferry's log and then with Debian's etcd. It needs root.
deb-test: deb
	tools/follow-runbook target/debian/ferry_*.deb
	tools/follow-runbook target/debian/ferry_*.deb --stock-etcd

# Checks the dependencies' licences and sources. `make deny DENY=advisories` needs to reach RustSec's database.
DENY ?= bans licenses sources
deny: $(CARGO_DENY)
	$(CARGO_DENY) --locked check $(DENY)

$(CARGO_DEB):
	cargo install --locked --debug --root target/tools cargo-deb@3.8.0

target/tools/bin/cargo-deny:
	cargo install --locked --debug --root target/tools cargo-deny@0.22.3
