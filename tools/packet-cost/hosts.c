// Tenants' hosts, as a switch sees them: plain VXLAN of mixed sizes, one packet a datagram, with no segmentation,
// and an outer source port that follows the inner flow.
//   hosts PPS SECONDS      prints the nanoseconds that it took to send one
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { FLOWS = 50000, PORTS = 256, BURST = 32, OUTER = 22 };
static const int SIZES[] = {64, 64, 64, 64, 64, 64, 64, 576, 576, 576, 576, 1400};

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

// A UDP packet from 10.0.x.y to a server in 198.18.0.0/24.
static void write_packet(uint8_t *ip, int flow, int bytes) {
  uint16_t words[] = {0x4500, bytes, 0, 0x4000, 0x4011, 0, 0x0a00, 2 + flow / 8, 0xc612, flow % 251 + 1,
                      10000 + flow % 8, 9, bytes - 20, 0};
  uint32_t sum = 0;
  for (int i = 0; i < 10; i++) sum += words[i];
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  words[5] = ~sum;
  for (int i = 0; i < 14; i++) ip[2 * i] = words[i] >> 8, ip[2 * i + 1] = words[i];
}

int main(int count, char **arguments) {
  if (count != 3) return fputs("hosts PPS SECONDS\n", stderr), 2;
  double pps = atof(arguments[1]), began = now(), end = began + atof(arguments[2]);
  struct sockaddr_in box = {AF_INET, htons(14100), {inet_addr("192.0.2.1")}};
  int sockets[PORTS];
  for (int i = 0; i < PORTS; i++) {
    sockets[i] = socket(AF_INET, SOCK_DGRAM, 0);
    if (connect(sockets[i], (void *)&box, sizeof box)) return perror("connect"), 1;
  }
  uint8_t datagram[1500] = {8, 0, 0, 0, 0, 0, 1, 0, 2, 0xfe, 0, 0, 0, 1, 2, 0, 0, 0, 0, 0x11, 8, 0};
  // They come in bursts, as from a network card that moderates its interrupts.
  double sending = 0, sent = 0;
  for (; now() < end; sent += BURST) {
    while (now() < began + sent / pps) {}
    sending -= now();
    for (int i = 0; i < BURST; i++) {
      int flow = rand() % FLOWS, bytes = SIZES[rand() % (sizeof SIZES / sizeof *SIZES)];
      write_packet(datagram + OUTER, flow, bytes);
      send(sockets[flow % PORTS], datagram, OUTER + bytes, 0);
    }
    sending += now();
  }
  printf("%.0f\n", 1e9 * sending / sent);
}
