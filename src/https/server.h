#pragma once

#include "platform/listeners.h"

#include <map>

#include "base/crowding.h"
#include "https/certificate.h"
#include "https/opening.h"
#include "https/packet_socket.h"
#include "https/upload.h"
#include "mesh/allowance.h"

namespace tidemesh::https {

// Faces the internet. It has one page, which holds no secret, and hands on the WebSockets of those who have
// the invitation. Strangers share a few places, a ration of handshakes and a part of the upload, and in each
// of those the most crowded network comes last. Their cost is bounded however many they are.
class Server {
 public:
  static constexpr size_t kMostStrangers = 384;

  struct Site {
    DoorName name;
    Seed secret{};  // the meeting's
    std::string_view page;
    std::string_view gzipped_page;
    std::string nameplate{};
  };
  struct Owner {
    std::function<void(const Address& from, const Caller&, std::shared_ptr<PacketSocket>)> on_caller;
    std::function<void()> on_work;  // asks for a call of tend()
  };

  Server(asio::ip::tcp::acceptor acceptor, Certificate certificate, Site site, Upload& upload,
         const Seed& seed, Owner owner);
  Server(const Server&) = delete;
  ~Server();

  void tend(Instant now);
  // When somebody's ration lets it go on, if the upload has a turn for it then.
  Instant next_wake() const { return wake_at_; }

 private:
  class Visitor;

  void accept();
  void take(Instant now, asio::ip::tcp::socket socket);
  void make_room();
  void sweep(Instant now);
  void note_work();
  void give_turn(Instant now, Visitor& visitor);

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  Certificate certificate_;
  Site site_;
  std::string page_tag_;
  Upload& upload_;
  SecretSource nonces_;
  Owner owner_;

  // In the order in which they are served: by how crowded their network was when they came, and then by age.
  std::multimap<Crowding::Counts, std::shared_ptr<Visitor>> visitors_;
  Crowding crowding_;
  Allowance accepting_;
  Allowance handshakes_;
  Allowance writing_;
  Periodic chores_;
  Instant wake_at_ = kNever;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // handlers can outlive the server
};

}  // namespace tidemesh::https
