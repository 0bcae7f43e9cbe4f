known_cpp_bug(feed-crashes daemon ARecorderOfAFeed FailsIfItCrashes)
known_cpp_bug(unmutes-beyond-a-cut node LostTouch SoDoesOneWhoUnmutesBeyondACut)
known_cpp_bug(engine-replaced-while-down daemon AnEngine AlsoIfAnotherCaptionerIsNamedMeanwhile)
