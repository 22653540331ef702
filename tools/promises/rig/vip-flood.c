// vip-flood HOST syns|udp|handshakes SOURCES: a flood at 198.51.100.1:80, in bundles, to the three switches of a local tier.
//
// Each line of its input is a new rate, and it ends with its input. Each packet opens a flow, until every port of every
// source in 100.64.0.0/10 has been used. It is also the next hop at port 4790: it answers pings, and for `handshakes` it
// plays the backend and the clients.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { OUTSIDE = 2, BACKENDS = 3, ICMP = 1, TCP = 6, UDP = 17, SYN = 2, ACK = 16 };
enum { VXLAN = 22, HOP_PORT = 4790, EDGE_PORT = 14100, SWITCHES = 3, BUNDLED = 128, LONGEST = 256 };

struct bundle {
    unsigned char bytes[4 + BUNDLED * (6 + LONGEST)];
    int length, packets, socket, turn;
};

static in_addr_t host;
static char kind;
static unsigned sources;
static _Atomic double pps;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void put(unsigned char *at, unsigned value, int bytes) {
    while (bytes--) at[bytes] = value, value >>= 8;
}

static unsigned get(const unsigned char *at, int bytes) {
    unsigned value = 0;
    while (bytes--) value = value << 8 | *at++;
    return value;
}

static void put_checksum(unsigned char *at, const unsigned char *of, int bytes) {
    unsigned sum = 0;
    put(at, 0, 2);
    for (int n = 0; n < bytes; n += 2) sum += of[n] << 8 | (n + 1 < bytes ? of[n + 1] : 0);
    sum = (sum & 0xffff) + (sum >> 16);
    put(at, ~(sum + (sum >> 16)), 2);
}

static void flush(struct bundle *out) {
    struct sockaddr_in to = {AF_INET, htons(EDGE_PORT + out->turn++ % SWITCHES), {host}};
    if (out->packets) sendto(out->socket, out->bytes, out->length, 0, (void *)&to, sizeof to);
    out->length = 4, out->packets = 0;
}

// Adds a packet with this IP header, and returns its payload, which is zeros.
static unsigned char *add(struct bundle *out, int vni, int protocol, unsigned source, unsigned destination, int bytes) {
    if (out->packets == BUNDLED) flush(out);
    unsigned char *entry = out->bytes + out->length, *ip = entry + 6;
    put(entry, bytes, 2), put(entry + 2, vni, 4), memset(ip, 0, bytes);
    ip[0] = 0x45, put(ip + 2, bytes, 2), ip[8] = 64, ip[9] = protocol;
    put(ip + 12, source, 4), put(ip + 16, destination, 4), put_checksum(ip + 10, ip, 20);
    out->length += 6 + bytes, out->packets++;
    return ip + 20;
}

static void put_tcp(unsigned char *tcp, unsigned ports, int flags, unsigned sequence, unsigned acknowledged) {
    put(tcp, ports, 4), put(tcp + 4, sequence, 4), put(tcp + 8, acknowledged, 4);
    tcp[12] = 0x50, tcp[13] = flags, tcp[14] = 0xff;
}

static void *send_flood(void *_) {
    static struct bundle out = {{0xf0, 1}, 4};
    out.socket = socket(AF_INET, SOCK_DGRAM, 0);
    double due = now();
    for (unsigned long n = 0;;) {
        double rate = pps, at = now();
        if (!rate || at < due) {
            usleep(50);
            continue;
        }
        // It makes up for a short wait only, so that it sends no bursts.
        due = (due > at - 0.002 ? due : at - 0.002) + BUNDLED / rate;
        for (int i = 0; i < BUNDLED; i++, n++) {
            unsigned source = 0x64400001 + n % sources, ports = (1024 + n / sources % 64000) << 16 | 80;
            unsigned char *body = add(&out, OUTSIDE, kind == 'u' ? UDP : TCP, source, 0xc6336401, kind == 'u' ? 28 : 40);
            if (kind == 'u') put(body, ports, 4), body[5] = 8;
            else put_tcp(body, ports, SYN, (source ^ ports) * 2654435761u, 0);
        }
        flush(&out);
    }
}

static void answer(struct bundle *out, int vni, const unsigned char *ip, int bytes) {
    const unsigned char *body = ip + 20;
    unsigned source = get(ip + 16, 4), destination = get(ip + 12, 4);
    if (ip[9] == ICMP && body[0] == 8 && bytes <= LONGEST) {
        unsigned char *reply = add(out, vni, ICMP, source, destination, bytes);
        memcpy(reply + 4, body + 4, bytes - 24), put_checksum(reply + 2, reply, bytes - 20);
    } else if (kind == 'h' && ip[9] == TCP && body[13] & SYN) {
        unsigned ports = get(body + 2, 2) << 16 | get(body, 2);
        int flags = vni == BACKENDS ? SYN | ACK : ACK;
        put_tcp(add(out, vni, TCP, source, destination, 40), ports, flags, get(body + 8, 4), get(body + 4, 4) + 1);
    }
}

static void *be_next_hop(void *_) {
    static struct bundle out = {{0xf0, 1}, 4};
    static unsigned char train[1 << 16];
    struct sockaddr_in own = {AF_INET, htons(HOP_PORT), {host}};
    int on = 1, room = 64 << 20;
    out.socket = socket(AF_INET, SOCK_DGRAM, 0);
    setsockopt(out.socket, SOL_UDP, UDP_GRO, &on, sizeof on);
    if (setsockopt(out.socket, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room))
        setsockopt(out.socket, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
    if (bind(out.socket, (void *)&own, sizeof own)) exit(2);
    for (;;) {
        int length = recv(out.socket, train, sizeof train, out.packets ? MSG_DONTWAIT : 0);
        if (length < 0) flush(&out);
        for (int at = 0, bytes; at + VXLAN + 28 <= length; at += VXLAN + bytes) {
            bytes = get(train + at + VXLAN + 2, 2);
            if (bytes < 28 || at + VXLAN + bytes > length) break;
            answer(&out, train[at + 6], train + at + VXLAN, bytes);
        }
    }
}

int main(int count, char **words) {
    if (count != 4) return 2;
    host = inet_addr(words[1]), kind = words[2][0], sources = atoi(words[3]);
    pthread_t thread;
    pthread_create(&thread, NULL, be_next_hop, NULL), pthread_create(&thread, NULL, send_flood, NULL);
    for (double rate; scanf("%lf", &rate) == 1;) pps = rate;
}
