#include "daemon/store/history_reader.h"

#include <fstream>

namespace tidemesh {
namespace {

constexpr Duration kRetryGap = 1s;

// Nothing if the file is there, and cannot be opened: the process may be out of descriptors for a moment.
std::optional<std::vector<Bytes>> read_all(const std::filesystem::path& path,
                                           const std::vector<meeting::Archive::Wanted>& wanted) {
  std::ifstream file{path, std::ios::binary};
  std::error_code error;
  if (!file && (std::filesystem::exists(path, error) || error)) return std::nullopt;
  std::vector<Bytes> records;
  for (const auto& [id, extent] : wanted) {
    Bytes& record = records.emplace_back(extent.length);
    file.clear();
    file.seekg(static_cast<std::streamoff>(extent.offset));
    file.read(reinterpret_cast<char*>(record.data()), extent.length);
  }
  return records;
}

}  // namespace

bool HistoryReader::tend(Instant now, meeting::Archive& archive) {
  const bool has_ended = has_read_.exchange(false);
  if (has_ended) {
    const std::optional<std::vector<Bytes>> records = reading_.get();
    for (size_t place = 0; records && place < wanted_.size(); ++place)
      archive.supply(wanted_[place].id, (*records)[place]);
    if (records) wanted_.clear();
    if (!records) again_at_ = now + kRetryGap;
  }
  if (reading_.valid() || now < again_at_) return has_ended;
  if (wanted_.empty()) wanted_ = archive.take_wanted();
  if (wanted_.empty()) return has_ended;
  reading_ = std::async(std::launch::async, [this] {
    std::optional<std::vector<Bytes>> records = read_all(file_, wanted_);
    has_read_ = true;
    wake_();
    return records;
  });
  return has_ended;
}

}  // namespace tidemesh
