#pragma once

// The part of Berkeley sockets that every system has: addresses, byte order and name lookup.
// It needs nothing of Tidemesh, so even base/ may include it.
#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>
#endif
