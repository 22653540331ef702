// hosts SWITCH PORT PPS SECONDS: tenants that send UDP through a tier, and the next hop that receives it.
// They send edge bundles, so that the switch is not the limit, and take plain VXLAN on 127.0.0.1:NEXT_HOP.
// Prints a line of JSON: what was sent and came out, what was out of order or remapped, and the longest delay.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/sock_diag.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { FLOWS = 100000, BUNDLE = 32, BATCH = 64, NEXT_HOP = 14789, VXLAN = 22, IP_UDP = 28, TENANTS_VNI = 1 };
// All flows open in the first second, at a rate that any worker carries.
static const double OPENING_S = 1;

struct stamp { uint64_t serial; double sent_s; };
static struct { uint64_t serial, mapping; } flows[FLOWS];
static uint64_t received, reordered, remapped;
static double longest_s;
static volatile int stopped;
static struct sockaddr_in ingress;
static int hop;

static double now_s(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static void put_checksum(uint8_t *bytes, int length, uint8_t *field) {
  uint32_t sum = field[0] = field[1] = 0;
  for (int i = 0; i < length; i++) sum += bytes[i] << (i % 2 ? 0 : 8);
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  field[0] = ~sum >> 8, field[1] = ~sum;
}

// A source's marker is an ICMP echo request, which any Linux host would answer.
static void answer_echo(uint8_t *datagram, int length) {
  uint8_t *ip = datagram + VXLAN, source[4];
  memcpy(source, ip + 12, 4), memcpy(ip + 12, ip + 16, 4), memcpy(ip + 16, source, 4);
  ip[20] = 0;
  put_checksum(ip + 20, length - VXLAN - 20, ip + 22);
  sendto(hop, datagram, length, 0, (void *)&ingress, sizeof ingress);
}

static void check(uint8_t *ip, double now) {
  struct stamp stamp;
  uint64_t mapping = 0;
  memcpy(&stamp, ip + IP_UDP, sizeof stamp), memcpy(&mapping, ip + 12, 4), memcpy((char *)&mapping + 4, ip + 20, 2);
  __auto_type flow = &flows[stamp.serial % FLOWS];
  reordered += flow->mapping && stamp.serial <= flow->serial;
  remapped += flow->mapping && mapping != flow->mapping;
  flow->serial = stamp.serial, flow->mapping = mapping, received++;
  if (now - stamp.sent_s > longest_s) longest_s = now - stamp.sent_s;
}

static void *receive(void *unused) {
  static uint8_t rooms[BATCH][512];
  struct iovec vectors[BATCH];
  struct mmsghdr headers[BATCH];
  for (int i = 0; i < BATCH; i++) {
    vectors[i] = (struct iovec){rooms[i], sizeof rooms[i]};
    headers[i].msg_hdr = (struct msghdr){.msg_iov = &vectors[i], .msg_iovlen = 1};
  }
  while (!stopped) {
    int count = recvmmsg(hop, headers, BATCH, MSG_DONTWAIT, NULL);
    double now = now_s();
    for (int i = 0; i < count; i++) {
      uint8_t *ip = rooms[i] + VXLAN;
      if (ip[9] == IPPROTO_UDP) check(ip, now);
      else if (ip[9] == IPPROTO_ICMP && ip[20] == 8) answer_echo(rooms[i], headers[i].msg_len);
    }
    // Waking it for each datagram would be charged to the workers.
    if (count < BATCH) usleep(100);
  }
  return unused;
}

static uint8_t *append(uint8_t *out, struct stamp stamp) {
  int flow = stamp.serial % FLOWS, length = 64 + rand() % 128, port = 1024 + flow % 50000;
  uint8_t head[] = {0, length, 0, 0, 0, TENANTS_VNI, 0x45, 0, 0, length, 0, 0, 0x40, 0, 64, IPPROTO_UDP, 0, 0,
                    10, 0, 0, 1 + flow / 50000, 192, 0, 2, 1, port >> 8, port, 16, 0, 0, length - 20, 0, 0};
  put_checksum(head + 6, 20, head + 16);
  memcpy(out, head, sizeof head), memcpy(out + sizeof head, &stamp, sizeof stamp);
  return out + 6 + length;
}

int main(int count, char **arguments) {
  if (count != 5) return fputs("usage: hosts SWITCH PORT PPS SECONDS\n", stderr), 2;
  ingress = (struct sockaddr_in){AF_INET, htons(atoi(arguments[2])), {inet_addr(arguments[1])}};
  struct sockaddr_in here = {AF_INET, htons(NEXT_HOP), {htonl(INADDR_LOOPBACK)}};
  double pps = atof(arguments[3]), seconds = atof(arguments[4]), began = now_s();
  int room = 256 << 20, tenants = socket(AF_INET, SOCK_DGRAM, 0);
  hop = socket(AF_INET, SOCK_DGRAM, 0);
  if (setsockopt(hop, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room))
    setsockopt(hop, SOL_SOCKET, SO_RCVBUF, &room, sizeof room);
  if (bind(hop, (void *)&here, sizeof here)) return perror("hosts: the next hop's port"), 1;
  pthread_t receiver;
  pthread_create(&receiver, NULL, receive, NULL);

  static uint8_t bundle[9000] = {0xF0, 1, 0, 0};
  uint64_t sent = 0;
  for (double t; (t = now_s() - began) < seconds;) {
    // After the opening the rate takes a second to rise.
    double rising = t - OPENING_S, opening = FLOWS / OPENING_S;
    double due = opening * t + (rising < 0 ? 0 : (pps - opening) * (rising < 1 ? rising * rising / 2 : rising - 0.5));
    if (sent > due) {
      usleep(100);
      continue;
    }
    uint8_t *end = bundle + 4;
    for (int i = 0; i < BUNDLE; i++) end = append(end, (struct stamp){sent++, began + t});
    sendto(tenants, bundle, end - bundle, 0, (void *)&ingress, sizeof ingress);
  }
  sleep(1), stopped = 1, pthread_join(receiver, NULL);
  uint32_t memory[SK_MEMINFO_VARS];
  getsockopt(hop, SOL_SOCKET, SO_MEMINFO, memory, &(socklen_t){sizeof memory});
  printf("{\"sent\": %lu, \"received\": %lu, \"own_drops\": %u, \"reordered\": %lu, \"remapped\": %lu, \"longest_ms\": %.1f}\n",
         sent, received, memory[SK_MEMINFO_DROPS], reordered, remapped, longest_s * 1e3);
}
