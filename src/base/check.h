#pragma once

#include <cstdio>
#include <cstdlib>

// A broken invariant aborts, in every build. Bad input never comes here: it is an error value and a counter.
#define TM_CHECK(condition)                                                                  \
  do {                                                                                       \
    if (!(condition)) [[unlikely]] {                                                         \
      std::fprintf(stderr, "%s:%d: broken invariant: %s\n", __FILE__, __LINE__, #condition); \
      std::abort();                                                                          \
    }                                                                                        \
  } while (false)
