#include "platform/send_thread.h"

// A second handle of the socket would start a second reader here, so the socket sends everything itself.
namespace tidemesh {

struct SendThread::State {};

SendThread::SendThread(UdpSocket& /*socket*/) {}
SendThread::~SendThread() = default;
bool SendThread::take(const Datagram& /*datagram*/) { return false; }
Duration SendThread::flush() { return {}; }
uint64_t SendThread::unsent() const { return 0; }

}  // namespace tidemesh
