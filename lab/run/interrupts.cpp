#include "run/interrupts.h"

namespace tidemesh::lab {
namespace {

constexpr int kSignals[] = {SIGINT, SIGTERM, SIGHUP};

bool is_ignored(int number) {
  struct sigaction action;
  return sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace

Interrupts::Interrupts() {
  sigset_t held;
  sigemptyset(&held);
  for (const int number : kSignals) sigaddset(&held, number);
  pthread_sigmask(SIG_BLOCK, &held, &before_);
}

Interrupts::~Interrupts() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

Result<> Interrupts::check() {
  sigset_t waiting;
  sigpending(&waiting);
  for (const int number : kSignals) {
    if (sigismember(&waiting, number) && !is_ignored(number)) return fail("interrupted");
  }
  return {};
}

}  // namespace tidemesh::lab
