package winnow.model.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup.ClassOption;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Generates the codec of one record, whose form is its components in order. For {@code record
 * Entry(long tid, LogRecord record)} it is as if somebody had written:
 *
 * {@snippet :
 * void write(Encoder out, Entry value) { out.number(value.tid()); CODEC_1.write(out, value.record()); }
 * Entry read(Decoder in) { return new Entry(in.number(), CODEC_1.read(in)); }
 * }
 *
 * <p>The components' codecs are constants of the class, so the JIT inlines them. What their bytes
 * are, {@link Codecs} alone decides. See journal/record-codec.md.
 */
final class RecordCompiler {
  private static final ClassDesc CODEC = describe(Codec.class);
  private static final ClassDesc ENCODER = describe(Encoder.class);
  private static final ClassDesc DECODER = describe(Decoder.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, ENCODER, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, DECODER);
  private static final int STREAM_SLOT = 1;
  private static final int VALUE_SLOT = 2;

  private final Class<?> type;
  private final ClassDesc record;
  private final List<RecordComponent> components;
  private final List<Object> constants = new ArrayList<>();

  private RecordCompiler(Class<?> type) {
    this.type = type;
    record = describe(type);
    components = List.of(type.getRecordComponents());
  }

  @SuppressWarnings("unchecked") // The class that is generated here implements it.
  static Codec<Object> compile(Class<?> type) {
    RecordCompiler compiler = new RecordCompiler(type);
    byte[] bytecode = compiler.generate();
    try {
      // As a member of the record's nest, it can also make a private record.
      return (Codec<Object>)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClassWithClassData(
                  bytecode, List.copyOf(compiler.constants), true, ClassOption.NESTMATE)
              .lookupClass()
              .getConstructor()
              .newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a codec for " + type, e);
    }
  }

  private byte[] generate() {
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Codec"),
            codec ->
                codec
                    .withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                    .withInterfaceSymbols(CODEC)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, this::write)
                    .withMethodBody("read", READ, ClassFile.ACC_PUBLIC, this::read));
  }

  private void write(CodeBuilder code) {
    code.aload(VALUE_SLOT).checkcast(record).astore(VALUE_SLOT);
    for (RecordComponent component : components) {
      if (isPlainNumber(component)) {
        get(code.aload(STREAM_SLOT), component)
            .invokevirtual(ENCODER, "number", MethodTypeDesc.of(ENCODER, CD_long))
            .pop();
      } else {
        constant(code, Codec.class, Codecs.of(component)).aload(STREAM_SLOT);
        box(get(code, component), component.getType()).invokeinterface(CODEC, "write", WRITE);
      }
    }
    code.return_();
  }

  private void read(CodeBuilder code) {
    code.new_(record).dup();
    for (RecordComponent component : components) {
      if (isPlainNumber(component)) {
        code.aload(STREAM_SLOT).invokevirtual(DECODER, "number", MethodTypeDesc.of(CD_long));
      } else {
        constant(code, Codec.class, Codecs.of(component)).aload(STREAM_SLOT);
        unbox(code.invokeinterface(CODEC, "read", READ), component.getType());
      }
    }
    List<ClassDesc> types = components.stream().map(it -> describe(it.getType())).toList();
    Label making = code.newBoundLabel();
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
    Label refused = code.newBoundLabel();
    code.exceptionCatch(making, refused, refused, describe(RuntimeException.class));
    String name = type.getName();
    Function<Throwable, Malformed> malformed = e -> new Malformed("not a valid " + name + ": " + e);
    constant(code, Function.class, malformed)
        .swap()
        .invokeinterface(describe(Function.class), "apply", MethodTypeDesc.of(CD_Object, CD_Object))
        .checkcast(CD_Throwable)
        .athrow();
  }

  /** Most components are, and a box for each would be most of what a message allocates. */
  private static boolean isPlainNumber(RecordComponent component) {
    return component.getType() == long.class && !component.isAnnotationPresent(Since.class);
  }

  private CodeBuilder get(CodeBuilder code, RecordComponent component) {
    return code.aload(VALUE_SLOT)
        .invokevirtual(
            record, component.getName(), MethodTypeDesc.of(describe(component.getType())));
  }

  private CodeBuilder constant(CodeBuilder code, Class<?> declared, Object value) {
    constants.add(value);
    return code.ldc(
        DynamicConstantDesc.ofNamed(
            BSM_CLASS_DATA_AT, DEFAULT_NAME, describe(declared), constants.size() - 1));
  }

  private static CodeBuilder box(CodeBuilder code, Class<?> type) {
    return type.isPrimitive()
        ? code.invokestatic(boxOf(type), "valueOf", MethodTypeDesc.of(boxOf(type), describe(type)))
        : code;
  }

  private static void unbox(CodeBuilder code, Class<?> type) {
    code.checkcast(boxOf(type));
    if (type.isPrimitive()) {
      code.invokevirtual(boxOf(type), type.getName() + "Value", MethodTypeDesc.of(describe(type)));
    }
  }

  private static ClassDesc boxOf(Class<?> type) {
    return describe(MethodType.methodType(type).wrap().returnType());
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
