# Thousands of guests on real processes

**The question for many machines:** why did `surge-call` serve 33% of its pairs on real processes, where the simulator served over 99%? And does `real-call` play there as it does in the simulator?
One machine carries about 200 people, so it cannot say. `surge-2000` is the smallest call with the same rush and the same failure.
