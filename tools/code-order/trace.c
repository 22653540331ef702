// Preloaded into `ferry`, it notes which functions an instance runs, except on its main thread while it starts up.
// Each begins with a breakpoint, which its first call removes. For x86-64.
#define _GNU_SOURCE
#include <fcntl.h>
#include <link.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BREAKPOINT = 0xCC, PAGE = 4096, MAX_PROGRAM_BYTES = 64 << 20 };

static unsigned char *program, first_bytes[MAX_PROGRAM_BYTES];
// The file that gets the offset of each function that is called.
static int notes = -1;
static int started;

static void note_call(int signal, siginfo_t *info, void *context) {
  long offset = --((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] - (long)program;
  program[offset] = first_bytes[offset];
  if (started || gettid() != getpid()) write(notes, &offset, sizeof offset);
}

static void set_breakpoints(void) {
  FILE *functions = fopen(getenv("FUNCTIONS"), "r");
  for (long offset; fscanf(functions, "%lx", &offset) == 1;) {
    mprotect(program + offset / PAGE * PAGE, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC);
    if (!first_bytes[offset]) first_bytes[offset] = program[offset];
    program[offset] = BREAKPOINT;
  }
  fclose(functions);
}

// Starting up ends when the main thread unmaps the code, which would remove the breakpoints too.
int madvise(void *start, size_t bytes, int advice) {
  if (notes < 0 || advice != MADV_DONTNEED || gettid() != getpid())
    return syscall(SYS_madvise, start, bytes, advice);
  if (!started++) set_breakpoints();
  return 0;
}

__attribute__((constructor)) static void begin(int count, char **arguments) {
  if (count < 2 || strcmp(arguments[1], "instance")) return;
  program = (unsigned char *)_r_debug.r_map->l_addr;
  notes = open(getenv("CALLED"), O_CREAT | O_WRONLY | O_APPEND, 0644);
  sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = note_call, .sa_flags = SA_SIGINFO}, NULL);
  set_breakpoints();
}
