# Long lists flooded the members

Status: fixed

- **Found** by a model that tested release 0.5.0 on 156 machines. Under a wave of joins each member took in 10 to 55 MB of lists, and a quorum's were there after 4 to 16 s.
- **Cause.** A list had 17 bytes for each change, and members' lists all differed. Each went whole to every member. Requests then lapsed, and the lists were fetched again.
- **Fix,** from version 6 on. A list's sets are tight, most changes need no tag, and the other names travel as places in a catalogue of the directory. Joins that meet in a slot take turns. A leader avoids lists that colluders have filled with made-up names. [The design](../small-lists.md) has the options and the figures.
- **Cost.** A join whose slot an earlier row of the directory shares asks 15 to 45 s later. A leader may wait a second for lists that are not bloated.
- **Test.** `Floods.OfJoinsCostAMemberLessThanAByteForEachNameOfEachList`, `Floods.OfJoinsThatMeetInASlotLeaveEveryMemberWithTheSameOnes` and `Floods.OfNamesThatColludersMakeUpStayOutOfTheBlock`. Each fails without its part.
