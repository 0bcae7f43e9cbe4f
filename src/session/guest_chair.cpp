#include "session/guest_chair.h"

#include <nlohmann/json.hpp>

#include "guest/messages.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

// As for a node's own orders.
constexpr Duration kDraftsSpacing = 50ms;
// For whatever takes a walk over everybody.
constexpr Duration kListsSpacing = 500ms;
constexpr Duration kChairsBurst = 10s;
// Their signatures must fit one message. Whoever admits more at once does it again.
constexpr size_t kMostDrafts = 4000;
constexpr size_t kPieceBytes = webrtc::kMaxFragmentBytes - 5;
constexpr size_t kMostBytesInFlight = 32 << 10;
// One who has left this many unread is not heard.
constexpr size_t kMostUnreadAnswers = 20'000;

ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

tl::unexpected<Error> only_for_chairs() { return fail("only a chair can do that; ask the organiser"); }

}  // namespace

void GuestChair::handle(Instant now, const PeerId& guest, ByteView request) {
  if (answers_.size() > kMostUnreadAnswers) return;
  Reader in{request};
  const uint32_t number = in.u32();
  const Request kind{in.u8()};
  const Result<> taken = !meeting_.log().is_chair(guest) ? only_for_chairs()
                         : kind == Request::draft        ? draft(now, number, guest, in)
                         : kind == Request::signatures   ? take_signatures(now, number, guest, in)
                         : kind == Request::attendance   ? ask_for_attendance(now, number)
                         : kind == Request::minutes      ? ask_for_minutes(now, number, guest, in)
                                                         : fail("there is no such request");
  if (!taken) conclude(number, taken);
}

Result<> GuestChair::afford(Instant now, Duration cost) {
  if (!work_.has(now)) return fail("you are giving orders too fast; wait a moment");
  work_.spend(now, cost, kChairsBurst);
  return {};
}

Result<> GuestChair::draft(Instant now, uint32_t number, const PeerId& guest, Reader in) {
  drafts_.clear();
  PeerId ticket;
  in.fill(ticket.key);
  const Result<ActRequest> act = parse_act(std::string{in.rest().begin(), in.rest().end()});
  if (!act) return tl::unexpected{act.error()};
  const auto* action = std::get_if<meeting::Action>(&*act);
  if (!action) return fail("that is no order");
  const bool closes = action->verb == meeting::Action::Verb::close_vote;
  if (closing_) return fail("you are giving orders too fast; wait a moment");
  return afford(now, has_roll(*action) || closes ? kListsSpacing : kDraftsSpacing).and_then([&] {
    if (!closes) return send_drafts(now, number, guest, *action, ticket);
    return meeting::CloseWait::begin(now, meeting_, guest, *action).map([&](meeting::CloseWait wait) {
      closing_ = {number, guest, std::move(wait)};
    });
  });
}

void GuestChair::draft_close_if_due(Instant now) {
  const auto close = closing_ ? closing_->wait.poll(now, meeting_) : std::nullopt;
  if (!closing_ || !close) return;
  const Closing due = std::move(*closing_);
  closing_.reset();
  const Result<> drafted = close->and_then(
      [&](const meeting::Action& action) { return send_drafts(now, due.number, due.by, action, {}); });
  if (!drafted) conclude(due.number, drafted);
}

Result<> GuestChair::send_drafts(Instant now, uint32_t number, const PeerId& guest,
                                 const meeting::Action& action, const PeerId& ticket) {
  return meeting_.draft_for(now, guest, action, ticket).map([&](std::vector<meeting::Entry> drafts) {
    drafts_ = std::move(drafts);
    if (drafts_.size() > kMostDrafts) drafts_.resize(kMostDrafts);
    for (const meeting::Entry& each : drafts_) {
      Bytes bytes;
      Writer out{bytes};
      each.write(out);
      answer(number, Answer::piece, ByteView{bytes}.first(bytes.size() - sizeof(Signature)));
    }
    answer(number, Answer::done);
  });
}

Result<> GuestChair::take_signatures(Instant now, uint32_t number, const PeerId& guest, Reader in) {
  std::vector<meeting::Entry> orders = std::exchange(drafts_, {});
  for (meeting::Entry& order : orders) in.fill(order.signature);
  // It admits none who came after it had looked.
  std::erase_if(orders, [](const meeting::Entry& order) { return order.signature == Signature{}; });
  if (!in.ok() || !in.empty() || orders.empty()) return fail("those signatures fit no drafts");
  return meeting_.give_guests_orders(now, std::move(orders)).map([&] {
    given_.push_back({number, guest, meeting_.order_custody().wait_for_own(now)});
  });
}

Result<> GuestChair::ask_for_attendance(Instant now, uint32_t number) {
  return meeting_.check_caught_up(now).and_then([&] { return afford(now, 4 * kListsSpacing); }).map([&] {
    attendance_asked_.emplace_back(number, now);
  });
}

void GuestChair::give_attendance(Instant now) {
  const auto [number, asked_at] = attendance_asked_.front();
  if (!attendance_) {
    const std::optional<meeting::Verdict> verdict =
        meeting_.verdict(meeting::Matter::attendance, asked_at, now);
    if (!verdict) return;
    attendance_.emplace(meeting_);
    attendance_verdict_ = verdict_to_json(*verdict)["verdict"];
  }
  answer_in_pieces(number, next_csv(*attendance_).value_or(""));
  if (!attendance_->has_given_all()) return;
  attendance_.reset();
  attendance_asked_.pop_front();
  answer(number, Answer::done, bytes_of(attendance_verdict_));
}

Result<> GuestChair::ask_for_minutes(Instant now, uint32_t number, const PeerId& guest, Reader in) {
  const Result<ActRequest> act = parse_act(std::string{in.rest().begin(), in.rest().end()});
  if (!act) return tl::unexpected{act.error()};
  const auto* request = std::get_if<MinutesRequest>(&*act);
  if (!request) return fail("there is no such request");
  if (minutes_) return fail("you are giving orders too fast; wait a moment");
  return afford(now, 4 * kListsSpacing).map([&] { minutes_ = {number, guest, make_minutes_(*request)}; });
}

void GuestChair::give_minutes_if_made(Instant now) {
  const std::optional<Result<std::string>> json = minutes_ ? minutes_->poll(now) : std::nullopt;
  if (!minutes_ || !json) return;
  const Minutes made = std::move(*minutes_);
  minutes_.reset();
  if (!meeting_.log().is_chair(made.by)) return conclude(made.number, only_for_chairs());
  conclude(made.number, json->map([&](const std::string& text) { answer_in_pieces(made.number, text); }));
}

void GuestChair::answer_in_pieces(uint32_t number, std::string_view text) {
  for (size_t from = 0; from < text.size(); from += kPieceBytes)
    answer(number, Answer::piece, bytes_of(text.substr(from, kPieceBytes)));
}

void GuestChair::answer(uint32_t number, Answer kind, ByteView body) {
  Writer out{answers_.emplace_back()};
  out.u32(number);
  out.u8(static_cast<uint8_t>(kind));
  out.bytes(body);
}

void GuestChair::conclude(uint32_t number, const Result<>& outcome) {
  outcome ? answer(number, Answer::done) : answer(number, Answer::refused, bytes_of(outcome.error().message));
}

std::optional<Bytes> GuestChair::poll_answer(Instant now) {
  draft_close_if_due(now);
  if (answers_.empty() && !attendance_asked_.empty()) give_attendance(now);
  if (answers_.empty()) give_minutes_if_made(now);
  // A page keeps nothing, so its order is done only once it would outlast this node.
  while (answers_.empty() && !given_.empty()) {
    Given& given = given_.front();
    const std::optional<size_t> copies = meeting_.order_custody().copies(given.wait);
    if (!copies && now < given.wait.since + meeting::OrderCustody::kLongestWait) break;
    meeting::OrderCustody::Wait rest = given.wait;
    const std::optional<Result<>> held = meeting_.order_custody().outcome(now, rest);
    if (!held) break;
    if (copies && *copies < meeting::Custody::kCopies)
      answer(given.number, Answer::piece, Bytes{static_cast<uint8_t>(*copies)});
    conclude(given.number,
             !meeting_.log().is_chair(given.by)
                 ? fail("you have been dismissed as a chair, so that order may be void")
             : *held && copies
                 ? *held
                 : fail("that order is in force at your host, but no other member has confirmed it yet"));
    given_.pop_front();
  }
  if (answers_.empty()) return std::nullopt;
  Bytes next = std::move(answers_.front());
  answers_.pop_front();
  return next;
}

void GuestChair::send_answers(Instant now, webrtc::Sctp& association) {
  while (association.reliable_bytes() < kMostBytesInFlight) {
    std::optional<Bytes> next = poll_answer(now);
    if (!next) return;
    association.send({guest::chair_channel, std::move(*next)});
  }
}

}  // namespace tidemesh
