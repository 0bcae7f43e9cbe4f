#include "base/file_id.h"

#include <charconv>

namespace tidemesh {

std::string FileId::to_string() const { return fmt::format("{}-{}", PeerId{hash}.to_string(), size); }

std::optional<FileId> FileId::parse(std::string_view text) {
  const size_t hyphen = text.find('-');
  const std::optional<PeerId> digits = PeerId::parse(text.substr(0, hyphen));
  if (!digits || hyphen == std::string_view::npos) return std::nullopt;
  FileId file{digits->key};
  std::from_chars(text.data() + hyphen + 1, text.data() + text.size(), file.size);
  return check_file_size(file.size) && file.to_string() == text ? std::optional{file} : std::nullopt;
}

void FileId::write(Writer& out) const {
  out.bytes(hash);
  out.u32(size);
}

FileId FileId::read(Reader& in) {
  FileId file;
  in.fill(file.hash);
  file.size = in.u32();
  if (!check_file_size(file.size)) in.reject();
  return file;
}

Result<> check_file_size(uintmax_t bytes) {
  if (bytes == 0) return fail("the file is empty");
  if (bytes > kMaxChatFileBytes) return fail("a file may have up to 25 MB; send a link to a larger one");
  return {};
}

}  // namespace tidemesh
