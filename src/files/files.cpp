#include "files/files.h"

#include "base/overloaded.h"

namespace tidemesh::files {
namespace {

constexpr Duration kReviewEvery = 1s;
constexpr Duration kBusyReviewEvery = 300ms;
constexpr Duration kLongestFileHandover = 30s;
// An honest member sends a request in each round for each of a few files, and a few questions.
constexpr Duration kMessageSpacing = 10ms;
// It may be Wi-Fi.
constexpr Rate kSpareOnLan = Rate::from_kbps(20'000);
// Guests may have all but one of these.
constexpr size_t kMostReservedBytes = 4 * kMaxChatFileBytes;

}  // namespace

Files::Files(Mesh& mesh, Uplink& uplink, meeting::Meeting& meeting, Counters& counters,
             std::optional<DiskAnswer> listing, uint64_t seed)
    : mesh_(mesh),
      uplink_(uplink),
      meeting_(meeting),
      counters_(counters),
      store_(std::move(listing)),
      fetcher_(
          mesh, uplink, store_, catalogue_, outbox_, [this](const auto&... question) { tell(question...); },
          seed),
      copies_(mesh, meeting, store_, catalogue_, outbox_, [this](Instant now, Peer to, const FileId& file) {
        // A guest may have left it with another host.
        tell(now, to, file, store_.has(file) ? Have::Asks::to_keep : Have::Asks::answer);
      }) {}

Result<Files::Progress> Files::fetch(Instant now, const FileId& file, const std::optional<PeerId>& guest) {
  if (const auto bytes = built_in_ ? built_in_(file.to_string()) : std::nullopt) {
    WholeFile& whole = opened_built_in_[file];
    if (!whole) whole = content_of({reinterpret_cast<const uint8_t*>(bytes->data()), bytes->size()});
    return Progress{whole, file.size};
  }
  follow_chat(now);
  if (!catalogue_.author_of(file) || (guest && !catalogue_.is_for(*guest, file)))
    return fail("the chat has no such file");
  stir(now);
  if (WholeFile whole = store_.open(now, file)) return Progress{std::move(whole), file.size};
  if (store_.has(file)) return Progress{};
  if (const Result<> admitted = meeting_.check_admitted(); !admitted) return tl::unexpected{admitted.error()};
  if (fetcher_.is_lost(now, file)) {
    fetcher_.give_up(file);
    store_.list_again(now);
    return fail("nobody who is here has that file now; try again later, or ask for it to be sent again");
  }
  fetcher_.want(now, file, Purpose::user);
  const Download* download = fetcher_.find(file);
  return Progress{nullptr, download ? download->content()->held_bytes() : 0};
}

Result<Files::Reservation> Files::reserve(Instant now, const PeerId& author, size_t bytes) {
  follow_chat(now);
  stir(now);
  store_.list_again(now);
  std::erase_if(reservations_, [](const auto& each) { return each.expired(); });
  size_t coming = bytes;
  for (const std::weak_ptr<const size_t>& each : reservations_) coming += *each.lock();
  const Result<> fits =
      check_file_size(bytes).and_then([&] { return catalogue_.check_room(author, coming); });
  if (!fits) return tl::unexpected{fits.error()};
  const bool is_guest = author != mesh_.self().id;
  const size_t reserved = coming + (is_guest ? kMaxChatFileBytes : 0);
  if (reserved > kMostReservedBytes || (is_guest && !store_.can_hold(now, bytes)))
    return fail("too many files are being sent at once; try again in a moment");
  Reservation reservation = std::make_shared<const size_t>(bytes);
  reservations_.push_back(reservation);
  return reservation;
}

void Files::add(Instant now, const PeerId& author, const WholeFile& content) {
  const FileId& file = content->id();
  store_.hold(now, content);
  seeder_.introduce(file);
  fetcher_.give_up(file);
  if (author == mesh_.self().id || catalogue_.has_room_for(file)) store_.save(file);
  stir(now);
}

std::optional<Result<>> Files::check_taken(const PeerId& author, const FileId& file) const {
  if (author != mesh_.self().id && store_.has(file)) return Result<>{};
  if (store_.is_saving(file)) return std::nullopt;
  if (store_.is_held(file) ? store_.is_safe(file) : store_.is_listed(file)) return Result<>{};
  return store_.check_room(0).and_then(
      []() -> Result<> { return fail("the node does not have that file; hand it in first"); });
}

void Files::handle_message(Instant now, Peer from, ByteView payload) {
  const std::optional<Message> message = decode(payload);
  if (!message) {
    ++counters_.bad_messages;
    return;
  }
  follow_chat(now);
  // The chat may name the file a moment later, and all messages are repeated.
  const auto admits = [&](const FileId& file) {
    if (!catalogue_.author_of(file) || !questions_[from].has(now)) return false;
    questions_[from].spend(now, kMessageSpacing);
    stir(now);
    return true;
  };
  std::visit(Overloaded{[&](const Block& block) { fetcher_.handle(now, from, block); },
                        [&](const Receipt& receipt) {
                          if (admits(receipt.file) && (receipt.is_answer || leave_by_ == kNever) &&
                              copies_.handle(now, from, receipt))
                            keep(now, receipt.file);
                        },
                        [&](const auto& other) {
                          if (admits(other.file)) handle(now, from, other);
                        }},
             *message);
}

void Files::handle(Instant now, Peer from, const Have& have) {
  using enum Have::Asks;
  if (have.asks == to_keep) keep(now, have.file);
  if (have.asks == to_find || have.asks == to_find_near)
    fetcher_.want(now, have.file, have.asks == to_find ? Purpose::passing_on : Purpose::passing_on_near);
  fetcher_.handle(now, from, have);
  copies_.handle(now, from, have);
  if (have.asks != nothing) tell(now, from, have.file, nothing, have.pieces);
}

void Files::handle(Instant now, Peer from, const Request& request) {
  const bool may_read = catalogue_.is_for(mesh_.member(from).id, request.file);
  if (const auto content = may_read ? open(now, request.file) : nullptr)
    seeder_for(from).handle(now, from, request, content);
  tell(now, from, request.file, Have::Asks::nothing);
}

void Files::keep(Instant now, const FileId& file) {
  if (!catalogue_.has_room_for(file)) return store_.list_again(now);
  store_.is_held(file) ? store_.save(file) : fetcher_.want(now, file, Purpose::keeping);
}

std::shared_ptr<const Content> Files::open(Instant now, const FileId& file) {
  if (WholeFile whole = store_.open(now, file)) return whole;
  const Download* download = fetcher_.find(file);
  return download ? download->content() : nullptr;
}

void Files::tell(Instant now, Peer to, const FileId& file, Have::Asks asks, const PieceSet& theirs) {
  Have have{file, asks};
  const bool may_read = catalogue_.is_for(mesh_.member(to).id, file);
  if (const auto content = may_read ? open(now, file) : nullptr) {
    have.pieces = seeder_for(to).to_show(*content, theirs);
    have.grant = seeder_for(to).grant_for(now, to);
  } else if (may_read && store_.is_listed(file)) {
    have.pieces = every_piece_of(file);  // once it has been read
  }
  // What a node takes as it leaves may leave with it.
  if (leave_by_ != kNever || (!store_.is_listed(file) && !catalogue_.has_room_for(file))) {
    have.disk = Have::Disk::refused;
  } else if (store_.is_safe(file)) {
    have.disk = Have::Disk::saved;
  }
  outbox_.send(to, have);
}

void Files::forget(Peer peer) {
  seeder_.forget(peer);
  lan_seeder_.forget(peer);
  fetcher_.forget(peer);
  if (leave_by_ == kNever) copies_.take_over_from(peer);
  copies_.forget(peer);
  outbox_.forget(peer);
  questions_.erase(peer);
}

void Files::follow_chat(Instant now) {
  for (const size_t place : catalogue_.follow()) {
    const FileId& file = catalogue_.posts()[place].file;
    if (catalogue_.posts_of(file).size() > 1) store_.doubt(file);
    if (store_.is_held(file)) keep(now, file);
    spares_.add(now, place);
    review_at_ = now;
    stir(now);
  }
}

void Files::stir(Instant now) { round_at_ = std::min(round_at_, std::max(now, last_round_at_ + kRound)); }

void Files::handle_timeout(Instant now) {
  follow_chat(now);
  if (now < round_at_) return;
  last_round_at_ = now;
  seeder_.update(now, files::spare_upload(mesh_, uplink_));
  lan_seeder_.update(now, kSpareOnLan);
  if (now >= review_at_) {
    store_.tidy(now);
    copies_.review(now);
    const bool is_idle = fetcher_.is_at_rest() && leave_by_ == kNever;
    if (const std::optional<FileId> spare = is_idle ? spares_.poll(now) : std::nullopt)
      fetcher_.want(now, *spare, Purpose::spare_copy);
    review_at_ = now + (copies_.is_spreading(now) ? kBusyReviewEvery : kReviewEvery);
  }
  fetcher_.run_round(now);
  const bool is_unused = catalogue_.posts().empty() && store_.is_at_rest();
  round_at_ = !fetcher_.is_at_rest() || !seeder_.is_at_rest() || !lan_seeder_.is_at_rest() ? now + kRound
              : is_unused                                                                  ? kNever
                                                                                           : review_at_;
}

bool Files::poll_transmit(Instant now, Datagram& out) {
  while (now >= next_send() && now >= uplink_.ready_at()) {
    std::optional<Outbox::Letter> letter = outbox_.poll();
    if (!letter) letter = lan_seeder_.poll(now);
    if (!letter) letter = seeder_.poll(now);
    if (!letter || !mesh_.seal(now, letter->to, letter->payload, out)) continue;
    uplink_.sent_in_spare_time(now, out, now >= next_send());
    return true;
  }
  return false;
}

Instant Files::next_wake() const {
  if (catalogue_.has_news()) return kLongAgo;
  return round_at_ == kNever ? kNever : std::min(round_at_, std::max(next_send(), uplink_.ready_at()));
}

void Files::leave(Instant now) {
  follow_chat(now);
  copies_.review(now);
  leave_by_ = now + kLongestFileHandover;
}

bool Files::is_handing_over(Instant now) const { return now < leave_by_ && copies_.is_spreading(now); }

}  // namespace tidemesh::files
