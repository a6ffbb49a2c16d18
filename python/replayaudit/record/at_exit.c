// Renames a file as the process exits, if its status is 0. Python's exit handlers cannot see that.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct names {
  char *draft, *final;
};

static void publish(int status, void *given) {
  const struct names *names = given;
  if ((status & 0xff) || rename(names->draft, names->final)) unlink(names->draft);
}

void rename_after_success(const char *draft, const char *final) {
  struct names *names = malloc(sizeof *names);
  if (names && (names->draft = strdup(draft)) && (names->final = strdup(final)))
    on_exit(publish, names);
}
