#include "https/tunnel.h"

#include <spdlog/spdlog.h>

#include "platform/clock.h"
#include "wire/fields.h"

namespace tidemesh::https {
namespace {

// A node that UDP serves hears something several times a second.
constexpr Duration kUdpSilence = 2s;
constexpr Duration kDialPatience = 5s;
constexpr Duration kProbingLasts = 1s;
constexpr Duration kFirstProbesGap = 200ms;
constexpr Duration kProbesGap = 1s;
constexpr Duration kFarEndsSilence = 5s;
// Between rounds of all the doors, it grows by a step after each.
constexpr Duration kPauseStep = 1s;
constexpr Duration kLongestPause = 10s;
constexpr size_t kMostOnLan = 1024;
constexpr size_t kMostFarAddresses = 8;

bool is_local(const Address& address) { return address.is_private() || address.is_loopback(); }

}  // namespace

Tunnel::Tunnel(asio::io_context& io, Config config, Owner owner, Instant now)
    : io_(io),
      config_(std::move(config)),
      owner_(std::move(owner)),
      nonces_(config_.entropy),
      since_(now),
      udp_heard_at_(now) {}

Tunnel::~Tunnel() {
  if (socket_) socket_->close();
}

bool Tunnel::handle_datagram(Instant now, const Address& from, ByteView bytes) {
  const bool is_probe = stage_ >= Stage::probing && std::ranges::equal(bytes, token_);
  if (is_probe) {
    if (stage_ == Stage::in_use)
      spdlog::info("UDP gets out again, so this node no longer goes by {}", door().url());
    is_way_out_shut_ = false;
    is_meeting_private_ = is_local(from);
    end(now, "");
  }
  if (is_outside(from) && (is_probe || is_answered_)) udp_heard_at_ = now;
  if (stage_ == Stage::in_use && is_local(from) && on_lan_.size() < kMostOnLan) on_lan_.insert(from);
  return is_probe;
}

bool Tunnel::divert(const Datagram& datagram) {
  if (stage_ != Stage::in_use || on_lan_.contains(datagram.to) || std::ranges::equal(datagram.view(), token_))
    return false;
  Bytes packet;
  Writer out{packet};
  write_address(out, datagram.to);
  out.bytes(datagram.view());
  socket_->send(packet);
  return !is_local(datagram.to);
}

// Colleagues behind the same firewall say nothing of the way out.
bool Tunnel::is_outside(const Address& address) const { return !is_local(address) || is_meeting_private_; }

bool Tunnel::seems_served(Instant now) const {
  return !is_way_out_shut_ && now - udp_heard_at_ < kUdpSilence;
}

void Tunnel::enter(Stage stage, Instant now) {
  stage_ = stage;
  since_ = now;
}

void Tunnel::tend(Instant now) {
  is_answered_ = owner_.has_link_at([this](const Address& address) { return is_outside(address); });
  if (stage_ == Stage::idle) {
    if (seems_served(now) || (tries_ % config_.doors.size() == 0 && now - since_ < pause_)) return;
    dial_.emplace(io_, door(), config_.proxy);
    enter(Stage::dialling, now);
  }
  follow_dial(now);
  if (socket_ && !socket_->is_open()) {
    end(now, stage_ == Stage::awaits_welcome ? "it has no room, or is in another meeting" : "it hung up");
  } else if (stage_ >= Stage::probing) {
    probe(now);
  } else if (stage_ != Stage::idle && now - since_ > kDialPatience) {
    end(now, config_.proxy && config_.proxy->serves(door())
                 ? "it does not answer through the proxy"
                 : "it does not answer; if this network has a web proxy, name it with --proxy");
  }
}

void Tunnel::follow_dial(Instant now) {
  const std::optional<Dial::Outcome> outcome = dial_ ? dial_->poll() : std::nullopt;
  if (!outcome) return;
  if (!*outcome) return end(now, outcome->error().message);
  dial_.reset();
  enter(Stage::awaits_nonce, now);
  socket_ = **outcome;
  socket_->trust();
  socket_->hand_to({[this](MutableBytes packet) { take_packet(packet); }});
}

void Tunnel::take_packet(MutableBytes packet) {
  const Instant now = far_end_heard_at_ = host_now();
  Reader in{packet};
  if (stage_ == Stage::awaits_nonce) {
    Key nonce{};
    in.fill(nonce);
    const Identity identity{config_.identity};
    const Opening opening = write_opening(config_.secret, door(), nonce, nonces_.next(), &identity);
    token_ = probe_token(opening.connection);
    socket_->send(opening.packet);
    enter(Stage::awaits_welcome, now);
  } else if (stage_ == Stage::awaits_welcome) {
    for (far_addresses_.clear(); !in.empty() && far_addresses_.size() < kMostFarAddresses;)
      far_addresses_.push_back(read_address(in));
    in.ok() ? enter(Stage::probing, now) : socket_->close();
  } else if (const Address from = read_address(in); in.ok() && in.rest().size() <= kWideDatagramBytes) {
    owner_.on_datagram(from, packet.last(in.rest().size()));
  }
}

void Tunnel::probe(Instant now) {
  if (now - far_end_heard_at_ > kFarEndsSilence) return end(now, "it has fallen silent");
  if (now >= probed_at_ + (stage_ == Stage::probing ? kFirstProbesGap : kProbesGap)) {
    probed_at_ = now;
    probes_due_ = far_addresses_;
    socket_->send({});
  }
  if (stage_ != Stage::probing || now - since_ < kProbingLasts) return;
  // Only this door's own UDP port is shut.
  if (seems_served(now)) return end(now, "");
  spdlog::warn("UDP does not get out, so this node goes by {}, where a lost packet costs more", door().url());
  enter(Stage::in_use, now);
  is_way_out_shut_ = true;
  pause_ = {};
  complaints_.clear();
  owner_.on_doors(used_addresses_ = far_addresses_);
}

void Tunnel::take_probe(Datagram& out) {
  out.to = probes_due_.back();
  out.size = token_.size();
  std::ranges::copy(token_, out.bytes.begin());
  probes_due_.pop_back();
}

void Tunnel::end(Instant now, const std::string& complaint) {
  if (!complaint.empty() && complaints_.insert(door().host + complaint).second)
    spdlog::warn("no way in by {}: {}", door().url(), complaint);
  if (socket_) std::exchange(socket_, {})->close();
  dial_.reset();
  on_lan_.clear();
  if (++tries_ % config_.doors.size() == 0) pause_ = std::min(pause_ + kPauseStep, kLongestPause);
  enter(Stage::idle, now);
}

}  // namespace tidemesh::https
