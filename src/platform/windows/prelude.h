#pragma once

// Every file is compiled with this, so that code which is written on Linux needs no care for Windows.
#include <winsock2.h>

#include <malloc.h>
#include <mmsystem.h>  // uses `far`

// Windows takes these two words for itself, and means nothing by them.
#undef near
#undef far
#undef NEAR
#undef FAR
#define NEAR
#define FAR

// What the C library has on Linux and lacks here.
inline void explicit_bzero(void* start, size_t size) { SecureZeroMemory(start, size); }
inline size_t malloc_usable_size(void* block) { return _msize(block); }
