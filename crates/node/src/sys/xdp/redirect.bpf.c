// The XDP program of a switch. It redirects the edge's datagrams to the AF_XDP socket of their receive queue, and leaves
// all other traffic to the kernel. docs/design/edge.md explains it. After a change, run `make xdp-program`.
#include <linux/bpf.h>

#define SECTION(name) __attribute__((section(name), used))
#define BIG_ENDIAN_16(value) __builtin_bswap16(value)
#define FIELD(type, offset) (*(type *)(frame + (offset)))

// The compiled program carries its source, so that a test can tell whether it is up to date.
asm(".pushsection .source\n.incbin \"redirect.bpf.c\"\n.popsection");

static void *(*const map_lookup)(void *map, const void *key) = (void *)BPF_FUNC_map_lookup_elem;
static long (*const map_update)(void *map, const void *key, const void *value, __u64 flags) = (void *)BPF_FUNC_map_update_elem;
static long (*const redirect)(void *map, __u64 key, __u64 otherwise) = (void *)BPF_FUNC_redirect_map;
static __u64 (*const boot_time_ns)(void) = (void *)BPF_FUNC_ktime_get_boot_ns;

// An IPv4 address is in the first word, and the others are zero.
struct address { __u32 words[4]; };

// As `Settings` in program.rs.
struct settings {
    __u64 pause_ns;
    // The program's own: after this time no peer is diverted, so none need be looked up.
    __u64 any_diverted_until_ns;
    struct address address;
    __u32 device;
    __u32 is_ipv6;
    __u16 mac[3];
    __u16 port;
};

struct map { __u32 type, key_bytes, value_bytes, entries, flags; };
struct map SECTION("maps") SETTINGS = {BPF_MAP_TYPE_ARRAY, 4, sizeof(struct settings), 1};
// For each receive queue: its socket, and the timestamp of the last frame sent there, in a cache line of its own.
struct map SECTION("maps") SOCKETS = {BPF_MAP_TYPE_XSKMAP, 4, 4, 1};
struct map SECTION("maps") LAST_STAMPS = {BPF_MAP_TYPE_ARRAY, 4, 64, 1, BPF_F_MMAPABLE};
// The peers whose datagrams go to the UDP socket, and until when.
struct map SECTION("maps") DIVERTED = {BPF_MAP_TYPE_LRU_HASH, sizeof(struct address), 8, 16384};

enum { HOP_BY_HOP = 0, UDP = 17, ROUTING = 43, FRAGMENT = 44, DESTINATION_OPTIONS = 60 };
enum kind { NOT_OURS, PLAIN, NEEDS_KERNEL };

static inline enum kind classify_ipv4(__u8 *frame, struct settings *edge, struct address *peer) {
    if (FIELD(__u16, 12) != BIG_ENDIAN_16(0x0800) || frame[23] != UDP || FIELD(__u32, 30) != edge->address.words[0])
        return NOT_OURS;
    peer->words[0] = FIELD(__u32, 26);
    // Only the first fragment has the port, and no datagram is complete without it.
    if (FIELD(__u16, 20) & BIG_ENDIAN_16(0x1fff)) return NOT_OURS;
    if (frame[14] != 0x45) return NEEDS_KERNEL;
    if (FIELD(__u16, 36) != edge->port) return NOT_OURS;
    return FIELD(__u16, 20) & BIG_ENDIAN_16(0x2000) ? NEEDS_KERNEL : PLAIN;
}

static inline enum kind classify_ipv6(__u8 *frame, struct settings *edge, struct address *peer) {
    if (FIELD(__u16, 12) != BIG_ENDIAN_16(0x86dd)) return NOT_OURS;
#pragma unroll
    for (int word = 0; word < 4; word++) {
        if (FIELD(__u32, 38 + 4 * word) != edge->address.words[word]) return NOT_OURS;
        peer->words[word] = FIELD(__u32, 22 + 4 * word);
    }
    __u8 next = frame[20];
    if (next == UDP) return FIELD(__u16, 56) == edge->port ? PLAIN : NOT_OURS;
    if (next == FRAGMENT) {
        int is_first = !(FIELD(__u16, 56) & BIG_ENDIAN_16(0xfff8));
        return is_first && frame[54] == UDP && FIELD(__u16, 64) == edge->port ? NEEDS_KERNEL : NOT_OURS;
    }
    return next == HOP_BY_HOP || next == ROUTING || next == DESTINATION_OPTIONS ? NEEDS_KERNEL : NOT_OURS;
}

SECTION("xdp.frags") int ferry_edge(struct xdp_md *context) {
    __u8 *frame = (__u8 *)(long)context->data;
    __u32 zero = 0, queue = context->rx_queue_index;
    struct settings *edge = map_lookup(&SETTINGS, &zero);
    // No shorter frame has a packet inside.
    if (!edge || frame + 66 > (__u8 *)(long)context->data_end) return XDP_PASS;
    // A bond runs the program on its members, whose frames a socket of the bond would drop.
    if (context->ingress_ifindex != edge->device) return XDP_PASS;
    // A flooded frame may be meant for another switch with the same anycast address.
    if (FIELD(__u16, 0) != edge->mac[0] || FIELD(__u16, 2) != edge->mac[1] || FIELD(__u16, 4) != edge->mac[2]) return XDP_PASS;

    struct address peer = {};
    enum kind kind = edge->is_ipv6 ? classify_ipv6(frame, edge, &peer) : classify_ipv4(frame, edge, &peer);
    if (kind == NOT_OURS) return XDP_PASS;

    // Once the kernel has one of a peer's datagrams, it gets them all until the peer pauses. So none overtakes another.
    __u64 now = boot_time_ns();
    __u64 *diverted_until = now < edge->any_diverted_until_ns ? map_lookup(&DIVERTED, &peer) : 0;
    if (kind == NEEDS_KERNEL || (diverted_until && now < *diverted_until)) {
        __u64 until = now + edge->pause_ns;
        edge->any_diverted_until_ns = until;
        if (diverted_until) *diverted_until = until;
        else map_update(&DIVERTED, &peer, &until, BPF_ANY);
        return XDP_PASS;
    }

    __u64 *last_stamp = map_lookup(&LAST_STAMPS, &queue);
    if (!last_stamp || redirect(&SOCKETS, queue, XDP_PASS) != XDP_REDIRECT) return XDP_PASS;
    // The timestamp takes the place of the MAC addresses, since not every driver has room for metadata.
    *last_stamp = FIELD(__u64, 0) = now;
    return XDP_REDIRECT;
}

char SECTION("license") LICENSE[] = "Apache-2.0";
