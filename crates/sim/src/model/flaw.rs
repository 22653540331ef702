//! The protocol's rules, each by the way to break it. The tests show that the model catches every one.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    // The leader.
    WriteWithoutComparing,
    FlipOnGrant,
    RollBackUnasked,
    AskDestinationFirst,
    /// Its word of a release may arrive after the destination has ruled one out.
    BelieveFencedSource,
    RollBackBeforeDestinationExpires,
    InheritBeforeExpiry,
    InheritDuringMove,

    // The source.
    FinalCopyUngranted,
    FinalCopyUnheld,
    FinalCopyUnflushed,
    FinalCopyWithoutChanges,
    FinalCopyWithoutCursors,
    ReleaseUnconfirmed,
    ResumeAfterRelease,
    AnswerWithoutAborting,
    SourceRulesNothingOut,

    // The destination.
    ServeOnFinalCopy,
    TakeAnyPacketAsProof,
    TakeAnyRelease,
    IgnoreFlipAsProof,
    DropCopyOnTimer,
    DropCopyAheadOfTable,
    AnswerButKeepCopy,
    DestinationRulesNothingOut,
    /// Its table may have missed a successor.
    LineageFromOwnTable,

    // Any worker.
    FollowOlderTable,
    IgnoreLineage,
    TakeEarlierNumber,
    TakeLaterNumber,
    IgnoreSwitchLife,
    AcknowledgeOnForwarding,

    // A switch.
    KeepOldLineage,
    NumberOnInNewLineage,
    RenumberOnFlip,
    PassNothingOn,
    TellNoSuccessor,
}
