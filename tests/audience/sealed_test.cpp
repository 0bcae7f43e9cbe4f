#include "audience/sealed.h"

#include <gtest/gtest.h>

namespace tidemesh::audience {
namespace {

const Identity kWriter{Seed{1}};
const Identity kReader{Seed{2}};
const Bytes kText{'a', 'g', 'u', 'a'};

Sealed for_the_reader() { return seal(Key{9}, kWriter.id(), {&kReader.id(), 1}, kText); }

TEST(Sealed, OpensOnlyForItsReaderAndOnlyAsItsAuthors) {
  Sealed sealed = for_the_reader();
  EXPECT_EQ(open(sealed, kWriter.id(), kReader), kText);
  EXPECT_FALSE(open(sealed, kReader.id(), kReader));
  const Identity stranger{Seed{3}};
  sealed.rows[0].hint = {stranger.id().key[0], stranger.id().key[1]};
  EXPECT_FALSE(open(sealed, kWriter.id(), stranger));
}

TEST(Sealed, RefusesEveryFlippedBitAndEveryCut) {
  const Sealed whole = for_the_reader();
  for (size_t place = 0; place < whole.cipher_text.size(); ++place) {
    Sealed flipped = whole;
    flipped.cipher_text[place] ^= 1;
    EXPECT_FALSE(open(flipped, kWriter.id(), kReader));
    EXPECT_FALSE(open({whole.shown, whole.rows, whole.cipher_text.substr(0, place)}, kWriter.id(), kReader));
  }
  EXPECT_FALSE(open({Key{}, whole.rows, whole.cipher_text}, kWriter.id(), kReader));
}

TEST(Sealed, GivesNoRowToAnIdThatIsNoKey) {
  const std::array readers{PeerId{}, kReader.id()};
  EXPECT_EQ(seal(Key{9}, kWriter.id(), readers, kText).rows.size(), 1);
}

}  // namespace
}  // namespace tidemesh::audience
