#include "guest/uplink_control.h"

#include <cmath>
#include <utility>

#include "coding/generation.h"

namespace tidemesh::guest {
namespace {

// A camera begins with this, and goes below it only for a standing queue or heavy loss.
constexpr Rate kModestCamera = Rate::from_kbps(400);
// On the line, at 2% loss: a byte of video with its headers and repair, and speech, a thumbnail and
// acknowledgements together.
constexpr double kLineBytesPerByte = 1.35;
constexpr Rate kBesideVideo = Rate::from_kbps(500);
// A symbol's, SCTP's, DTLS's, UDP's and IP's.
constexpr size_t kHeaderBytes = 101;
// The rest lets the queue behind a key frame drain within a few frames.
constexpr double kShareOfCapacity = 0.75;
// No frame's time on the line is known better than this.
constexpr Duration kTimingDoubt = 1ms;
// Ten seconds of video.
constexpr size_t kFramesRemembered = 300;
// A target is promised to be steady, so after the first seconds a limit is raised only by this factor or
// more.
constexpr double kWorthRaising = 1.2;

constexpr double kTcpPacketBytes = 1460;
// While no queue shows that the loss is from contention.
constexpr double kTimesTcp = 2;
// A guest's own round trip would hold a far one to 700 kbit/s for random loss alone, on an idle line.
constexpr Duration kTcpRtt = 30ms;
// A browser's congestion window begins with so many.
constexpr double kFirstWindowPackets = 10;
// Of its video.
constexpr Duration kKeyFrameHolds = 200ms;

// A queue of 15 ms is 1.5% more than the line carries in a second.
constexpr Duration kQueueThatStopsRepair = 15ms;
// On a line with room, the queue behind a key frame has gone within so many reports.
constexpr int kReportsForAKeyFrame = 3;
// A queue that is back this soon is no hiccup: key frames or repair fill the line.
constexpr Duration kRelapseWithin = 5s;
constexpr double kRetreatTo = 0.7;
constexpr Duration kRetreatFor = 60s;
constexpr Rate kGrowthInASecond = Rate::from_kbps(50);
// A guest that has no lane by then does without. One that has uses it once it is padded.
constexpr Duration kLaneOpensWithin = 3s;
constexpr Duration kLaneIsUsedWithin = 500ms;
// About five seconds, and so two key frames.
constexpr size_t kBytesThatShowRoom = 250'000;
// A frame that is lost here is lost to every viewer. At 2% loss this makes that ten times rarer.
constexpr double kRepairWithRoom = 1.75;

Rate video_within(Rate line) {
  return (std::max(line, kBesideVideo) - kBesideVideo) * (1 / kLineBytesPerByte);
}

// The equation of RFC 5348, 3.1.
Rate tcp_rate(double loss) {
  const double rounds =
      std::sqrt(2 * loss / 3) + 12 * std::sqrt(3 * loss / 8) * loss * (1 + 32 * loss * loss);
  return Rate::of(kTcpPacketBytes / rounds, kTcpRtt);
}

}  // namespace

void UplinkControl::note_lane(Instant now) { open_at_ = std::min(open_at_, now + kLaneIsUsedWithin); }

// No frame is whole sooner than the quickest first symbol, and then the time that its other symbols take on
// the line. So each proves a capacity, however its packets were bunched on the way.
void UplinkControl::add(Instant now, const Arrival& arrival) {
  report_.least_rtt = std::min(report_.least_rtt.value_or(arrival.first_age), arrival.first_age);
  if (!arrival.is_video) return;
  open_at_ = std::min(open_at_, now + kLaneOpensWithin);
  report_.delivered_bytes += arrival.bytes;
  report_.lost_bytes += arrival.bytes * arrival.lost_before;

  if (++frames_measured_ % kFramesRemembered == 0) capacity_before_ = std::exchange(capacity_, {});
  const Layout layout{arrival.bytes};
  const Duration least = std::min(carried_.rtt().value_or(Duration::max()), *report_.least_rtt);
  const auto bytes = static_cast<double>((layout.symbols - 1) * (layout.symbol_bytes + kHeaderBytes));
  capacity_ = std::max(capacity_, Rate::of(bytes, arrival.age - least + kTimingDoubt));
}

// A window gains a packet for every two that wait for it.
uint8_t UplinkControl::padding_packets(Rate video, Duration rtt) const {
  const double window =
      std::min(capacity().bytes_in(rtt), video.bytes_in(rtt + kKeyFrameHolds) * kLineBytesPerByte) /
      (kMaxSymbolBytes + kHeaderBytes);
  return window > kFirstWindowPackets
             ? static_cast<uint8_t>(std::min(2 * window - kFirstWindowPackets, 255.0))
             : 0;
}

double UplinkControl::repair_factor() const {
  const bool has_room = (open_at_ != kNever && queued_at_ == kLongAgo) || calm_bytes_ > kBytesThatShowRoom;
  return is_queued_ ? 0 : has_room ? kRepairWithRoom : 1;
}

void UplinkControl::follow_queue(Instant now, Duration queue, Rate video) {
  const Duration most = is_queued_ ? kQueueThatStopsRepair * 2 / 3 : kQueueThatStopsRepair;
  queued_reports_ = queue > most ? queued_reports_ + 1 : 0;
  const bool has_room = video_within(capacity() * kShareOfCapacity) >= kModestCamera;
  if (std::exchange(is_queued_, queued_reports_ >= (has_room ? kReportsForAKeyFrame : 1)) || !is_queued_)
    return;
  if (is_opening(now)) return;
  if (now < std::exchange(queued_at_, now) + kRelapseWithin)
    retreat_ = {video * kRetreatTo, now + kRetreatFor};
}

void UplinkControl::follow_fair_rate(Instant now, double loss) {
  constexpr double kLeastLoss = 1e-4;
  const bool is_contended = is_queued_ || now < queued_at_ + kRelapseWithin;
  const Rate fair = video_within(tcp_rate(std::max(loss, kLeastLoss)) * (is_contended ? 1 : kTimesTcp));
  if (!fair_ || fair < *fair_ || fair > *fair_ * kWorthRaising) fair_ = fair;
}

Rate UplinkControl::update(Instant now, double loss, Duration deadline, Rate video) {
  const LineReport report = std::exchange(report_, {});
  if (report.least_rtt && carried_.rtt()) follow_queue(now, *report.least_rtt - *carried_.rtt(), video);
  calm_bytes_ = is_queued_ ? 0 : calm_bytes_ + report.delivered_bytes;
  carried_.add(now, is_opening(now) ? LineReport{report.least_rtt} : report, deadline);
  follow_fair_rate(now, loss);

  const Rate fits = video_within(capacity() * kShareOfCapacity);
  const bool is_new = frames_measured_ < kFramesRemembered / 2;
  if (!is_opening(now) && fits > fitting_ * (is_new ? 1 : kWorthRaising)) fitting_ = fits;
  Rate most = fitting_;
  if (retreat_)
    most = std::min(most, retreat_->to + kGrowthInASecond * to_seconds(std::max(now - retreat_->until, 0us)));
  return carried_.within_limit(std::min(std::max(most, kModestCamera), *fair_));
}

}  // namespace tidemesh::guest
